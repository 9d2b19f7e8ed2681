class AddTaskTitle < ActiveRecord::Migration[6.1]
  def change
    add_column :tasks, :name, :string
    rename_column :tasks, :name, :title
    add_index :tasks, :title, where: "title IS NOT NULL"
    change_column_null :tasks, :done, true
  end
end
