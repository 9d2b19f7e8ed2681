# Arguments: the URLs of three servers. Prints the schema that ActiveRecord reads back.
require "active_record"
require "active_record/fixtures"
require "minitest"

URLS = ARGV.shift(3)
ActiveRecord::Base.establish_connection(URLS.first)
ActiveRecord::Migration.verbose = false
migrations = ActiveRecord::MigrationContext.new("db/migrate", ActiveRecord::SchemaMigration)
migrations.migrate
migrations.rollback
migrations.migrate
schema = ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
puts schema.lines.grep_v(/enable_extension|^\s*(#|$)/)
$stdout.flush # A forked process would print the buffer again.

# As `rails test` does, load the dumped schema into a separate database.
ActiveRecord::Base.connection.create_database("#{ActiveRecord::Base.connection.current_database}_test")
TEST_URLS = URLS.map { "#{_1}_test" }
ActiveRecord::Base.establish_connection(TEST_URLS.first)
ActiveRecord::Base.connection.enable_extension("plpgsql") # Every schema.rb from PostgreSQL has this line.
eval(schema)

class Project < ActiveRecord::Base
  attribute :duration, :interval
  has_many :tasks
  validates :name, uniqueness: { case_sensitive: false }
end

class Task < ActiveRecord::Base
  belongs_to :project
end

class Receipt < ActiveRecord::Base
  belongs_to :project
end

class FixtureTest < ActiveSupport::TestCase
  include ActiveRecord::TestFixtures
  self.fixture_path = "fixtures"
  fixtures :projects, :tasks

  test "creates, reads, updates and deletes" do
    project = Project.create!(name: "api", labels: %w[a b], budget: "12.5").reload
    assert_equal ["private", { "color" => "blue" }, %w[a b], 12.5], project.values_at(:visibility, :options, :labels, :budget)
    Task.insert_all!([1, 2].map { { project_id: project.id, number: _1 } })
    Task.upsert_all([{ project_id: project.id, number: 2, title: "second" }], unique_by: %i[project_id number])
    assert_equal [[1, nil], [2, "second"]], project.tasks.order(:number).pluck(:number, :title)
    assert_equal({ "api" => 2, "website" => 1 }, Task.joins(:project).group("projects.name").count)
    project.tasks.first.destroy!
    assert_equal 1, project.tasks.update_all(done: true)
    assert_not Project.new(name: "API").valid?
    assert_raises(ActiveRecord::RecordNotUnique) { Project.new(name: "api").save!(validate: false) }
  end

  test "stores an interval and a time" do
    projects(:website).update!(duration: 1.day + 90.minutes)
    assert_equal [1.day + 90.minutes, "09:30"], [Project.take.duration, Project.take.standup.strftime("%R")]
  end

  test "cascades" do
    projects(:website).delete
    assert_equal 0, Task.count
  end

  test "restricts" do
    Receipt.create!(project: projects(:website))
    assert_raises(ActiveRecord::InvalidForeignKey) { projects(:website).destroy! }
    assert_equal 1, Task.count
  end
end

class ConcurrencyTest < ActiveSupport::TestCase
  test "numbers tasks under a row lock" do
    project_id = Project.create!(name: "contended").id
    ActiveRecord::Base.clear_all_connections!
    process_ids = TEST_URLS.map { |url| fork { create_tasks(url, project_id) } }
    assert(process_ids.all? { Process.wait2(_1).last.success? })
    assert_equal [*1..30], Task.where(project_id: project_id).order(:number).pluck(:number)
  ensure
    Project.delete(project_id)
  end

  def create_tasks(url, project_id)
    ActiveRecord::Base.establish_connection(url)
    project = Project.find(project_id)
    10.times do
      project.with_lock do
        project.update!(task_count: project.task_count + 1)
        project.tasks.create!(number: project.task_count)
      end
    end
  end
end

# The report has timings, which would differ between servers.
$stdout = $stderr
exit Minitest.run
