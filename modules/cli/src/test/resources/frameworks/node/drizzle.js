// Arguments: the URLs of three servers. Prints the schema that drizzle-kit pulls.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync } from "node:fs";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { migrate } from "drizzle-orm/node-postgres/migrator";
import * as schema from "./drizzle-schema.js";

const { projects, receipts, tasks } = schema;
const urls = process.argv.slice(2);
const clients = urls.map((url) => drizzle(url, { schema }));
const db = clients[0];

function runKit(...options) {
  return execFileSync("node_modules/.bin/drizzle-kit", [...options, "--dialect=postgresql"], { encoding: "utf8" });
}

const outputDirectory = mkdtempSync("drizzle-");
runKit("generate", "--schema=drizzle-schema.js", `--out=${outputDirectory}/migrations`);
await migrate(db, { migrationsFolder: `${outputDirectory}/migrations` });
await migrate(clients[1], { migrationsFolder: `${outputDirectory}/migrations` });
assert.match(runKit("push", "--schema=drizzle-schema.js", `--url=${urls[1]}`), /No changes detected/);
runKit("pull", `--url=${urls[2]}`, `--out=${outputDirectory}/pulled`);
// The order of tables and constraints is that of catalog queries without ORDER BY.
const pulledLines = readFileSync(`${outputDirectory}/pulled/schema.ts`, "utf8").split("\n");
console.log(pulledLines.filter((line) => !line.startsWith("import")).sort().join("\n"));

const [project] = await db.insert(projects).values({ name: "api", options: { color: "blue" }, labels: ["a"] }).returning();
await db.insert(tasks).values([1, 2].map((number) => ({ projectId: project.id, number })));
await db.update(tasks).set({ status: "done" }).where(eq(tasks.number, 2));
assert.deepEqual(
  await db.query.projects.findFirst({
    columns: { labels: true, options: true },
    with: { tasks: { columns: { status: true }, orderBy: tasks.number } },
  }),
  { labels: ["a"], options: { color: "blue" }, tasks: [{ status: "open" }, { status: "done" }] },
);

await db.insert(receipts).values({ projectId: project.id });
await assert.rejects(db.delete(projects), (error) => error.cause.code === "23503");
await db.delete(receipts);
await db.delete(projects);
assert.equal(await db.$count(tasks), 0);

await db.insert(projects).values({ name: "contended" });
await Promise.all(
  clients.map(async (client) => {
    for (let count = 0; count < 10; count++) {
      await client.transaction(async (transaction) => {
        const [locked] = await transaction.select().from(projects).for("update");
        await transaction.update(projects).set({ taskCount: locked.taskCount + 1 });
        await transaction.insert(tasks).values({ projectId: locked.id, number: locked.taskCount + 1 });
      });
    }
  }),
);
assert.deepEqual([await db.$count(tasks), (await db.query.projects.findFirst()).taskCount], [30, 30]);
await Promise.all(clients.map((client) => client.$client.end()));
