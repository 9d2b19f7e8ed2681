import { relations } from "drizzle-orm";
import { index, integer, jsonb, pgEnum, pgTable, serial, text, timestamp, unique, varchar } from "drizzle-orm/pg-core";

export const status = pgEnum("status", ["open", "done"]);

export const projects = pgTable("projects", {
  id: serial().primaryKey(),
  name: varchar({ length: 40 }).notNull().unique(),
  taskCount: integer().notNull().default(0),
  options: jsonb(),
  labels: text().array(),
  createdAt: timestamp().defaultNow(),
});

export const tasks = pgTable(
  "tasks",
  {
    id: integer().primaryKey().generatedAlwaysAsIdentity(),
    projectId: integer().notNull().references(() => projects.id, { onDelete: "cascade" }),
    number: integer().notNull(),
    status: status().default("open"),
  },
  (table) => [unique().on(table.projectId, table.number), index().on(table.status)],
);

export const receipts = pgTable("receipts", {
  id: serial().primaryKey(),
  projectId: integer().references(() => projects.id, { onDelete: "restrict" }),
});

export const projectRelations = relations(projects, ({ many }) => ({ tasks: many(tasks) }));
export const taskRelations = relations(tasks, ({ one }) => ({
  project: one(projects, { fields: [tasks.projectId], references: [projects.id] }),
}));
