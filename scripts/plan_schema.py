"""The tables of scripts/compare-plans: a project tracker, with a key type and indexes that a seed draws."""

import random
from dataclasses import dataclass

ROWS_PER_INSERT = 4000

# The expression that converts the row number {} to a key of each type.
KEY_EXPRESSIONS = {
    "bigint": "({})::bigint",
    "integer": "({})::integer",
    "uuid": "md5(({})::text)::uuid",
    "text": "'k' || substr(md5(({})::text), 1, 12)",
}


@dataclass(frozen=True)
class Column:
    """`expression` computes the value from the row number n. For a key, it computes the row number of the target."""
    name: str
    type_name: str
    expression: str
    is_nullable: bool = False
    parent_name: str | None = None


@dataclass(frozen=True)
class Table:
    name: str
    row_count: int
    columns: list[Column]
    index_candidates: list[str]

    def get_column(self, name: str) -> Column:
        return next(column for column in self.columns if column.name == name)

    def list_references(self) -> list[Column]:
        return [column for column in self.columns if column.parent_name]

    def list_attributes(self) -> list[Column]:
        return [column for column in self.columns[1:] if not column.parent_name]


def build_tables(key_type: str) -> dict[str, Table]:
    """Returns the tables, parents first. Account 1, project 1 and task 1 have far more children than the others."""

    def build_reference(name: str, parent_name: str, expression: str, is_nullable: bool = False) -> Column:
        return Column(name, key_type, KEY_EXPRESSIONS[key_type].format(expression), is_nullable, parent_name)

    key = Column("id", key_type, KEY_EXPRESSIONS[key_type].format("n"))
    created_at = Column("created_at", "timestamptz", "timestamptz '2030-01-01 00:00Z' + n * 7919 % 20011 * interval '17 min'")
    name = Column("name", "text", "initcap(substr(md5('name' || n), 1, 10))")
    project_number = "CASE WHEN n % 3 = 0 THEN 1 ELSE 1 + n * 7 % 499 END"
    account_number = "CASE WHEN ({0}) % 2 = 1 THEN 1 ELSE 1 + ({0}) % 97 END"
    tables = [
        Table("accounts", 100, [key, name, Column("tier", "integer", "n % 3"), created_at], ["(name)"]),
        Table("users", 2000, [
            key, build_reference("account_id", "accounts", account_number.format("n")), name,
            Column("is_active", "boolean", "n % 10 > 0"), created_at,
        ], ["(name)", "(lower(name))", "(account_id, name)", "(account_id, created_at)", "(account_id) WHERE is_active"]),
        Table("projects", 500, [
            key, build_reference("account_id", "accounts", account_number.format("n")), name,
            Column("is_archived", "boolean", "n % 7 = 0"), created_at,
        ], ["(account_id, name)", "(account_id, created_at DESC)", "(name)"]),
        Table("tasks", 8000, [
            key, build_reference("account_id", "accounts", account_number.format(project_number)),
            build_reference("project_id", "projects", project_number),
            build_reference("user_id", "users", "CASE WHEN n % 5 > 0 THEN 1 + n * 13 % 1999 END", True), name,
            Column("status", "varchar(10)", "CASE WHEN n % 50 = 1 THEN 'blocked' WHEN n % 4 = 0 THEN 'open' ELSE 'done' END"),
            Column("priority", "integer", "n * 11 % 23"),
            Column("cost", "numeric(8,2)", "n * 31 % 5003 / 4.0"),
            Column("due_on", "date", "CASE WHEN n % 7 > 1 THEN date '2030-01-01' + n * 17 % 701 END", True), created_at,
            Column("deleted_at", "timestamp", "CASE WHEN n % 41 = 0 THEN timestamp '2031-01-01' + n * interval '1 h' END", True),
        ], ["(project_id, created_at)", "(project_id, status, created_at DESC)", "(project_id, priority DESC, created_at)",
            "(account_id, status)", "(account_id, created_at, id)", "(account_id, due_on)", "(user_id, due_on DESC NULLS LAST)",
            "(project_id, name) WHERE deleted_at IS NULL", "(created_at) WHERE status = 'blocked'", "(status)", "(due_on)",
            "(created_at)", "(cost)", "(name)", "(lower(name))", "(account_id, lower(name))", "(priority, created_at)",
            "(deleted_at) WHERE deleted_at IS NOT NULL"]),
        Table("comments", 12000, [
            key, build_reference("task_id", "tasks", "CASE WHEN n % 6 = 0 THEN 1 ELSE 1 + n * 3 % 5987 END"),
            build_reference("user_id", "users", "CASE WHEN n % 11 > 0 THEN 1 + n * 17 % 1499 END", True), name,
            Column("score", "integer", "CASE WHEN n % 9 > 0 THEN n * 5 % 101 END", True), created_at,
        ], ["(task_id, created_at)", "(task_id, score DESC)", "(user_id, created_at DESC)", "(created_at)", "(score)"]),
    ]
    return {table.name: table for table in tables}


def format_column(column: Column) -> str:
    action = "SET NULL" if column.is_nullable else "CASCADE"
    return (f"{column.name} {column.type_name}" + ("" if column.is_nullable else " NOT NULL")
            + (f" REFERENCES {column.parent_name} ON DELETE {action}" if column.parent_name else ""))


def draw_indexes(tables: dict[str, Table], generator: random.Random) -> list[str]:
    probability = generator.choice([0.3, 0.6, 0.9])
    return [f"CREATE INDEX ON {table.name} {definition}" for table in tables.values()
            for definition in table.index_candidates if generator.random() < probability]


def list_load_statements(tables: dict[str, Table]) -> list[str]:
    statements = []
    for table in tables.values():
        statements.append(f"CREATE TABLE {table.name} ({', '.join(map(format_column, table.columns))}, PRIMARY KEY (id))")
        values = ", ".join(column.expression for column in table.columns)
        for start in range(1, table.row_count + 1, ROWS_PER_INSERT):
            end = min(table.row_count, start + ROWS_PER_INSERT - 1)
            statements.append(f"INSERT INTO {table.name} SELECT {values} FROM generate_series({start}, {end}) n")
    return statements


def list_reference_indexes(tables: dict[str, Table]) -> list[str]:
    """Returns, for PostgreSQL, the indexes that KinDB creates for the foreign keys."""
    return [f"CREATE INDEX ON {table.name} ({column.name}, id)" for table in tables.values() for column in table.list_references()]
