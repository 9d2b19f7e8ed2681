"""Arguments: the URLs of three servers. Prints the tables that SQLAlchemy reflects."""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

import sqlalchemy as sa
from alembic import command, config
from psycopg.errors import ForeignKeyViolation
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql


class Base(orm.DeclarativeBase):
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)


class Project(Base):
    __tablename__ = "projects"
    name = orm.mapped_column(sa.String(40), nullable=False, unique=True)
    task_count = orm.mapped_column(sa.Integer, nullable=False, server_default="0")
    options = orm.mapped_column(postgresql.JSONB)
    labels = orm.mapped_column(postgresql.ARRAY(sa.Text))
    created_at = orm.mapped_column(sa.DateTime(timezone=True), server_default=sa.func.now())
    tasks = orm.relationship("Task", passive_deletes="all", order_by="Task.number")


class Task(Base):
    __tablename__ = "tasks"
    __table_args__ = (sa.UniqueConstraint("project_id", "number"),)
    project_id = orm.mapped_column(sa.ForeignKey("projects.id", ondelete="CASCADE"), nullable=False)
    number = orm.mapped_column(sa.Integer, nullable=False)
    status = orm.mapped_column(sa.Enum("open", "done", name="status"), server_default="open", index=True)


class Receipt(Base):
    __tablename__ = "receipts"
    project_id = orm.mapped_column(sa.ForeignKey("projects.id", ondelete="RESTRICT"))


def migrate(engine):
    os.mkdir("migrations/versions")
    options = config.Config(stdout=sys.stderr, attributes={"engine": engine, "metadata": Base.metadata})
    options.set_main_option("script_location", "migrations")
    options.cmd_opts = type("Options", (), {"quiet": True})
    command.revision(options, autogenerate=True)
    command.upgrade(options, "head")
    Receipt.amount = orm.mapped_column(sa.Numeric(10, 2), index=True)
    command.revision(options, autogenerate=True)
    command.upgrade(options, "head")
    command.downgrade(options, "-1")
    command.upgrade(options, "head")
    command.check(options)


def print_schema(engine):
    metadata = sa.MetaData()
    metadata.reflect(engine)
    for table in metadata.sorted_tables:
        print(sa.schema.CreateTable(table).compile(engine))
        print(sorted(str(sa.schema.CreateIndex(index).compile(engine)) for index in table.indexes))
    print(sa.inspect(engine).get_enums(), sorted(sa.inspect(engine).get_sequence_names()))


def check_queries(session):
    project = Project(name="api", options={"color": "blue"}, labels=["a"], tasks=[Task(number=n) for n in (1, 2)])
    session.add(project)
    session.commit()
    upsert = postgresql.insert(Task).values(project_id=project.id, number=2)
    session.execute(upsert.on_conflict_do_update(index_elements=["project_id", "number"], set_={"status": "done"}))
    query = sa.select(Project).where(Project.options["color"].astext == "blue").options(orm.joinedload(Project.tasks))
    assert [task.status for task in session.scalars(query).unique().one().tasks] == ["open", "done"]

    session.add(Receipt(project_id=project.id))
    session.commit()
    try:
        session.execute(sa.delete(Project))
        raise AssertionError("deleted a project that has a receipt")
    except sa.exc.IntegrityError as error:
        assert isinstance(error.orig, ForeignKeyViolation), error
        session.rollback()

    session.execute(sa.delete(Receipt))
    session.delete(project)
    session.commit()
    assert session.scalar(sa.select(sa.func.count(Task.id))) == 0


def create_tasks(engine):
    for _ in range(10):
        with orm.Session(engine) as session, session.begin():
            project = session.scalars(sa.select(Project).with_for_update()).one()
            project.task_count += 1
            session.add(Task(project_id=project.id, number=project.task_count))


def check_concurrency(session, engines):
    session.add(Project(name="contended"))
    session.commit()
    with ThreadPoolExecutor() as executor:
        list(executor.map(create_tasks, engines))
    assert session.scalars(sa.select(Task.number).order_by(Task.number)).all() == [*range(1, 31)]


def main():
    engines = [sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:")) for url in sys.argv[1:]]
    migrate(engines[0])
    print_schema(engines[1])
    with orm.Session(engines[2]) as session:
        check_queries(session)
        check_concurrency(session, engines)


main()
