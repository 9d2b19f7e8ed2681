"""Generates the statements of scripts/compare-plans, in the forms that ORMs send. Each has exactly one correct result."""

import random
from dataclasses import dataclass, field

from plan_schema import Column, Table

Row = dict[str, str | None]


@dataclass
class Statement:
    """`kinds` names the shape, then each form of condition and order. Without `parameters`, `sql` has literals."""
    sql: str = ""
    parameters: dict[str, str | None] | None = None
    kinds: list[str] = field(default_factory=list)
    is_ordered: bool = False
    is_write: bool = False


class StatementGenerator:
    """Draws its constants from `rows_by_table`, so that most conditions select some rows."""

    def __init__(self, tables: dict[str, Table], rows_by_table: dict[str, list[Row]], generator: random.Random) -> None:
        self.tables = tables
        self.rows_by_table = rows_by_table
        self.random = generator
        self.statement = Statement()

    def generate_statement(self) -> Statement:
        self.statement = Statement(parameters={} if self.random.random() < 0.6 else None)
        shapes = {self.build_page: 8, self.build_keyset_page: 3, self.build_aggregate: 3, self.build_parent_join: 4,
                  self.build_child_join: 4, self.build_group_page: 2, self.build_rows_per_parent: 2,
                  self.build_union: 1, self.build_batch_write: 2}
        table = self.tables[self.random.choice(["tasks"] * 4 + ["comments", "comments", "users", "projects"])]
        self.statement.sql = self.random.choices(list(shapes), list(shapes.values()))[0](table)
        return self.statement

    def choose_form(self, *names: str) -> str:
        self.statement.kinds.append(self.random.choice(names))
        return self.statement.kinds[-1]

    def draw_row(self, table: Table) -> Row:
        return self.random.choice(self.rows_by_table[table.name])

    def draw_child(self, table: Table) -> tuple[Table, Column]:
        """Returns a table that references `table`, or any other child if there is none, with its reference."""
        pairs = [(child, column) for child in self.tables.values() for column in child.list_references()]
        return self.random.choice([pair for pair in pairs if pair[1].parent_name == table.name] or pairs[2:])

    def format_value(self, value: str | None) -> str:
        parameters = self.statement.parameters
        if parameters is None:
            return "NULL" if value is None else f"'{value}'"
        parameters[f"p{len(parameters)}"] = value
        return f"%(p{len(parameters) - 1})s"

    def draw_values(self, table: Table, column: Column, row: Row) -> list[str]:
        rows = [row] + [self.draw_row(table) for _ in range(self.random.choice([1, 2, 5, 20]))]
        return [value for other in rows if (value := other[column.name]) is not None] or [self.draw_value(table, column)]

    def draw_value(self, table: Table, column: Column) -> str:
        while (value := self.draw_row(table)[column.name]) is None:
            pass
        return value

    def build_equality(self, table: Table, alias: str, column: Column, row: Row) -> str:
        name, value, type_name = f"{alias}.{column.name}", row[column.name], column.type_name
        if value is None:
            self.choose_form("IS NULL")
            return f"{name} IS NULL"
        match self.choose_form(*["equality"] * 12, "IN list", "IN list", "ANY array", "ANY array", "OR of one column",
                               "OR of two columns", "optional parameter", "coalesced parameter", "constant condition",
                               "value or NULL", "row IN list"):
            case "IN list":
                return f"{name} IN ({', '.join(map(self.format_value, self.draw_values(table, column, row)))})"
            case "ANY array":
                elements = ",".join(f'"{element}"' for element in self.draw_values(table, column, row))
                return f"{name} = ANY({self.format_value('{' + elements + '}')}::{type_name}[])"
            case "OR of one column":
                return f"({name} = {self.format_value(value)} OR {name} = {self.format_value(self.draw_value(table, column))})"
            case "OR of two columns":
                other = self.random.choice(table.list_references() + table.columns[:1])
                return f"({name} = {self.format_value(value)} OR {alias}.{other.name} = {self.format_value(self.draw_value(table, other))})"
            case "optional parameter":
                argument = self.format_value(self.random.choice([value, value, None])) + f"::{type_name}"
                return f"({argument} IS NULL OR {name} = {argument})"
            case "coalesced parameter":
                return f"{name} = coalesce({self.format_value(self.random.choice([value, value, None]))}::{type_name}, {name})"
            case "constant condition":
                return self.random.choice(["(1 = 0 OR {})", "(1 = 1 AND {})", "NOT (NOT ({}))"]).format(f"{name} = {self.format_value(value)}")
            case "value or NULL":
                return f"({name} = {self.format_value(value)} OR {name} IS NULL)"
            case "row IN list":
                rows = [f"({self.format_value(other[column.name])}::{type_name}, {self.format_value(other['created_at'])}::timestamptz)"
                        for other in (row, self.draw_row(table))]
                return f"({name}, {alias}.created_at) IN ({', '.join(rows)})"
        return f"{name} = {self.format_value(value)}"

    def build_attribute_condition(self, table: Table, alias: str, row: Row) -> str:
        column = self.random.choice(table.list_attributes())
        name, value = f"{alias}.{column.name}", row[column.name]
        if value is None or self.random.random() < 0.4:
            return self.build_equality(table, alias, column, row)
        if column.type_name == "boolean":
            self.choose_form("boolean column")
            return self.random.choice([name, f"NOT {name}", f"{name} = true", f"{name} IS FALSE"])
        is_text = column.type_name.startswith(("text", "varchar"))
        match self.choose_form(*(["LIKE prefix", "lower()"] if is_text else ["range", "range", "BETWEEN"]), "inequality",
                               *(["IS NOT NULL"] if column.is_nullable else [])):
            case "LIKE prefix":
                return f"{name} LIKE {self.format_value(value[:3] + '%')}"
            case "lower()":
                return f"lower({name}) = lower({self.format_value(value)})"
            case "BETWEEN":
                width = "interval '2 days'" if column.type_name.startswith("timestamp") else "3"
                return f"{name} BETWEEN {self.format_value(value)} AND {self.format_value(value)}::{column.type_name} + {width}"
            case "inequality":
                return self.random.choice(["{} <> {}", "NOT ({} = {})", "{} NOT IN ({})"]).format(name, self.format_value(value))
            case "IS NOT NULL":
                return self.random.choice([f"{name} IS NOT NULL", f"NOT ({name} IS NULL)"])
        return f"{name} {self.random.choice(['<', '<=', '>', '>='])} {self.format_value(value)}"

    def build_subquery_condition(self, table: Table, alias: str) -> str:
        child, reference = self.draw_child(table)
        if reference.parent_name == table.name and self.random.random() < 0.6:
            inner, inner_key, outer_key = child, reference.name, "id"
        else:
            reference = self.random.choice(table.list_references())
            inner, inner_key, outer_key = self.tables[str(reference.parent_name)], "id", reference.name
        form = self.choose_form("EXISTS", "EXISTS with LIMIT", "NOT EXISTS", "EXISTS with two outer columns", "IN subquery",
                                "NOT IN subquery", "IN subquery with LIMIT", "scalar subquery")
        source = f"FROM {inner.name} s WHERE {self.build_filter(inner, 's', allows_subquery=False)}"
        correlated = f"SELECT 1 {source} AND s.{inner_key} = {alias}.{outer_key}"
        values = f"SELECT s.{inner_key} {source}"
        return {
            "EXISTS": f"EXISTS ({correlated})",
            "EXISTS with LIMIT": f"EXISTS ({correlated} LIMIT 1)",
            "NOT EXISTS": f"NOT EXISTS ({correlated})",
            "EXISTS with two outer columns": f"EXISTS ({correlated} AND s.created_at > {alias}.created_at)",
            "IN subquery": f"{alias}.{outer_key} IN ({values})",
            "NOT IN subquery": f"{alias}.{outer_key} NOT IN ({values} AND s.{inner_key} IS NOT NULL)",
            "IN subquery with LIMIT": f"{alias}.{outer_key} IN ({values} ORDER BY s.created_at LIMIT 10)",
            "scalar subquery": f"{alias}.{outer_key} = ({values} ORDER BY s.created_at DESC LIMIT 1)",
        }[form]

    def build_filter(self, table: Table, alias: str, allows_subquery: bool = True) -> str:
        row = self.draw_row(table)
        conditions = []
        if self.random.random() < 0.75:
            key = self.random.choice(table.list_references() * 3 + table.columns[:1])
            conditions.append(self.build_equality(table, alias, key, row))
        conditions += [self.build_attribute_condition(table, alias, row) for _ in range(self.random.choice([0, 0, 1, 1, 2]))]
        if allows_subquery and table.list_references() and self.random.random() < 0.15:
            conditions.append(self.build_subquery_condition(table, alias))
        self.random.shuffle(conditions)
        return " AND ".join(conditions) or "true"

    def build_order(self, table: Table, alias: str) -> str:
        """Returns a total order: id and created_at are unique."""
        def build_key(column_name: str) -> str:
            nulls = ["", "", " NULLS FIRST", " NULLS LAST"] if table.get_column(column_name).is_nullable else [""]
            return f"{alias}.{column_name}{self.random.choice(['', ' DESC'])}{self.random.choice(nulls)}"

        form = self.choose_form("order by id", "order by time", "order by time and id", "order by column", "order by two columns")
        attributes = [column.name for column in table.list_attributes() if column.name != "created_at"]
        last_name = self.random.choice(["id", "created_at"])
        return ", ".join(map(build_key, {
            "order by id": ["id"], "order by time": ["created_at"], "order by time and id": ["created_at", "id"],
            "order by column": [self.random.choice(attributes), last_name],
            "order by two columns": [*self.random.sample(attributes, 2), last_name]}[form]))

    def build_limit(self) -> str:
        self.statement.is_ordered = True
        limit = self.format_value(self.random.choice(["1", "10", "20", "50"]))
        return f"LIMIT {limit}" + (f" OFFSET {self.format_value('40')}" if self.random.random() < 0.15 else "")

    def build_page(self, table: Table) -> str:
        form = self.choose_form(*["page"] * 5, "page FOR UPDATE", "page of a subquery", "DISTINCT page")
        source = f"FROM {table.name} t WHERE {self.build_filter(table, 't')}"
        order = f"ORDER BY {self.build_order(table, 't')} {self.build_limit()}"
        return {"page": f"SELECT t.* {source} {order}",
                "page FOR UPDATE": f"SELECT t.* {source} {order} FOR UPDATE SKIP LOCKED",
                "page of a subquery": f"SELECT t.* FROM (SELECT t.* {source}) t {order}",
                "DISTINCT page": f"SELECT DISTINCT t.* {source} {order}"}[form]

    def build_keyset_page(self, table: Table) -> str:
        form = self.choose_form("keyset by id", "keyset by row comparison", "keyset by OR")
        column = self.random.choice([column for column in table.list_attributes() if not column.is_nullable] + [table.get_column("created_at")] * 3)
        operator, direction = self.random.choice([(">", ""), ("<", " DESC")])
        row = self.draw_row(table)
        key = self.format_value(row["id"])
        if form == "keyset by id":
            condition, order = f"t.id {operator} {key}", f"t.id{direction}"
        else:
            name, value = f"t.{column.name}", self.format_value(row[column.name])
            order = f"{name}{direction}, t.id{direction}"
            condition = (f"({name}, t.id) {operator} ({value}, {key})" if form == "keyset by row comparison"
                         else f"({name} {operator} {value} OR ({name} = {value} AND t.id {operator} {key}))")
        return f"SELECT t.* FROM {table.name} t WHERE {self.build_filter(table, 't')} AND {condition} ORDER BY {order} {self.build_limit()}"

    def build_aggregate(self, table: Table) -> str:
        form = self.choose_form("count", "bounded count", "existence test", "min and max", "counts by column", "distinct values")
        source = f"FROM {table.name} t WHERE {self.build_filter(table, 't')}"
        name = "t." + self.random.choice([column for column in table.list_attributes() if column.type_name != "boolean"]).name
        if form == "distinct values":
            return f"SELECT DISTINCT {name} {source} ORDER BY {name} {self.build_limit()}"
        return {"count": f"SELECT count(*) {source}",
                "bounded count": f"SELECT count(*) FROM (SELECT 1 AS one {source} LIMIT 20) subquery_for_count",
                "existence test": self.random.choice([f"SELECT 1 AS one {source} LIMIT 1", f"SELECT EXISTS (SELECT 1 {source})"]),
                "min and max": f"SELECT {self.random.choice(['min({0})', 'max({0})', 'min({0}), max({0})']).format(name)} {source}",
                "counts by column": f"SELECT {name}, count(*) {source} GROUP BY {name}"}[form]

    def build_parent_join(self, table: Table) -> str:
        form = self.choose_form("page with parent", "page filtered by parent", "page filtered by grandparent", "count filtered by parent")
        reference = self.random.choice(table.list_references())
        parent = self.tables[str(reference.parent_name)]
        source = f"{table.name} t {self.random.choice(['JOIN', 'LEFT JOIN'])} {parent.name} p ON p.id = t.{reference.name}"
        if form == "page with parent":
            condition = self.build_filter(table, "t")
        elif form == "page filtered by grandparent" and parent.list_references():
            reference = self.random.choice(parent.list_references())
            source += f" JOIN {reference.parent_name} g ON g.id = p.{reference.name}"
            condition = self.build_filter(self.tables[str(reference.parent_name)], "g")
        else:
            condition = self.build_filter(parent, "p")
        if self.random.random() < 0.3:
            condition += " AND " + self.build_attribute_condition(table, "t", self.draw_row(table))
        if form == "count filtered by parent":
            return f"SELECT count(*) FROM {source} WHERE {condition}"
        return f"SELECT t.*, p.name FROM {source} WHERE {condition} ORDER BY {self.build_order(table, 't')} {self.build_limit()}"

    def build_child_join(self, table: Table) -> str:
        form = self.choose_form("page without children", "DISTINCT page filtered by child", "page with child subquery",
                                "page joined to children", "page with lateral child")
        child, reference = self.draw_child(table)
        table = self.tables[str(reference.parent_name)]
        condition, link = self.build_filter(table, "t"), f"c.{reference.name} = t.id"
        order, limit = self.build_order(table, "t"), self.build_limit()
        page = f"WHERE {condition} ORDER BY {order} {limit}"
        children = f"FROM {child.name} c WHERE {link}"
        match form:
            case "page without children":
                return f"SELECT t.* FROM {table.name} t LEFT JOIN {child.name} c ON {link} WHERE c.id IS NULL AND {condition} ORDER BY {order} {limit}"
            case "DISTINCT page filtered by child":
                return f"SELECT DISTINCT t.* FROM {table.name} t JOIN {child.name} c ON {link} AND {self.build_filter(child, 'c', False)} {page}"
            case "page with child subquery":
                output = self.random.choice([f"(SELECT count(*) {children})", f"EXISTS (SELECT 1 {children})",
                                             f"(SELECT c.name {children} ORDER BY c.created_at DESC LIMIT 1)"])
                return f"SELECT t.*, {output} AS child_value FROM {table.name} t {page}"
            case "page joined to children":
                return f"SELECT t.*, c.id FROM (SELECT t.* FROM {table.name} t {page}) t LEFT JOIN {child.name} c ON {link} ORDER BY {order}, c.id"
        return (f"SELECT t.*, c.ids FROM {table.name} t LEFT JOIN LATERAL (SELECT json_agg(c.id ORDER BY c.id) AS ids"
                f" FROM (SELECT c.id {children} ORDER BY c.created_at LIMIT 3) c) c ON true {page}")

    def build_group_page(self, table: Table) -> str:
        form = self.choose_form("page of groups", "page of parents with counts", "page joined to grouped subquery")
        if form == "page of groups":
            name = "t." + self.random.choice(table.columns[1:]).name
            return (f"SELECT {name}, count(*), max(t.created_at) FROM {table.name} t WHERE {self.build_filter(table, 't')} GROUP BY {name}"
                    f"{self.random.choice(['', '', ' HAVING count(*) > 1'])} ORDER BY {name}{self.random.choice(['', ' DESC'])} {self.build_limit()}")
        child, reference = self.draw_child(table)
        table = self.tables[str(reference.parent_name)]
        condition = f"WHERE {self.build_filter(table, 't')}"
        order = f"ORDER BY {self.build_order(table, 't')} {self.build_limit()}"
        if form == "page of parents with counts":
            return f"SELECT t.*, count(c.id) FROM {table.name} t LEFT JOIN {child.name} c ON c.{reference.name} = t.id {condition} GROUP BY t.id {order}"
        return (f"SELECT t.*, c.child_count FROM {table.name} t LEFT JOIN (SELECT {reference.name}, count(*) AS child_count"
                f" FROM {child.name} GROUP BY {reference.name}) c ON c.{reference.name} = t.id {condition} {order}")

    def build_rows_per_parent(self, table: Table) -> str:
        form = self.choose_form("page by row_number", "row_number per parent", "DISTINCT ON parent", "page with total count")
        source = f"FROM {table.name} t WHERE {self.build_filter(table, 't')}"
        parent, order = "t." + self.random.choice(table.list_references()).name, self.build_order(table, "t")
        match form:
            case "page by row_number":
                return f"SELECT * FROM (SELECT t.*, row_number() OVER (ORDER BY {order}) AS number {source}) t WHERE number > 10 AND number <= 30"
            case "row_number per parent":
                return f"SELECT * FROM (SELECT t.*, row_number() OVER (PARTITION BY {parent} ORDER BY {order}) AS number {source}) t WHERE number <= 2"
            case "DISTINCT ON parent":
                return f"SELECT DISTINCT ON ({parent}) t.* {source} ORDER BY {parent}, {order} {self.build_limit()}"
        return f"SELECT t.*, count(*) OVER () {source} ORDER BY {order} {self.build_limit()}"

    def build_union(self, table: Table) -> str:
        operator = self.choose_form("page of UNION", "page of UNION ALL").removeprefix("page of ")
        branches = [f"SELECT t.* FROM {table.name} t WHERE {self.build_filter(table, 't', False)}" for _ in range(2)]
        return f"SELECT t.* FROM ({f' {operator} '.join(branches)}) t ORDER BY {self.build_order(table, 't')} {self.build_limit()}"

    def build_batch_write(self, table: Table) -> str:
        form = self.choose_form("write of a batch by IN", "write of a batch by ANY", "write of a batch by WITH", "write of one row by subquery")
        self.statement.is_write = True
        batch = (f"SELECT t.id FROM {table.name} t WHERE {self.build_filter(table, 't')} ORDER BY {self.build_order(table, 't')}"
                 f" LIMIT {1 if form == 'write of one row by subquery' else 10}{self.random.choice(['', ' FOR UPDATE SKIP LOCKED'])}")
        is_delete = table.name == "comments" and self.random.random() < 0.7
        write = f"DELETE FROM {table.name} w" if is_delete else f"UPDATE {table.name} w SET name = w.name || '!'"
        return {"write of a batch by IN": f"{write} WHERE w.id IN ({batch})",
                "write of a batch by ANY": f"{write} WHERE w.id = ANY (ARRAY({batch}))",
                "write of a batch by WITH": f"WITH batch AS ({batch}) {write} {'USING' if is_delete else 'FROM'} batch WHERE w.id = batch.id",
                "write of one row by subquery": f"{write} WHERE w.id = ({batch})"}[form] + " RETURNING w.*"
