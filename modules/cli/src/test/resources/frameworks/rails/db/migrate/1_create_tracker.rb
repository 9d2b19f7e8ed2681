class CreateTracker < ActiveRecord::Migration[6.1]
  def change
    create_table :projects do |t|
      t.string :name, null: false, limit: 40, index: { unique: true }
      t.string :visibility, default: "private"
      t.integer :task_count, null: false, default: 0
      t.jsonb :options, default: { "color" => "blue" }
      t.text :labels, array: true, default: []
      t.decimal :budget, precision: 10, scale: 2
      t.interval :duration, default: "P1D"
      t.time :standup, default: "09:30"
      t.timestamps
    end
    create_table :tasks do |t|
      t.references :project, null: false, foreign_key: { on_delete: :cascade }
      t.integer :number, null: false
      t.boolean :done, null: false, default: false
      t.index %i[project_id number], unique: true
    end
    create_table :receipts do |t|
      t.references :project, null: false, foreign_key: { on_delete: :restrict }
    end
  end
end
