// Arguments: the URLs of three servers. Prints the schema that Prisma pulls.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { PrismaPg } from "@prisma/adapter-pg";

const urls = process.argv.slice(2);

function runPrisma(url, ...options) {
  const env = { ...process.env, DATABASE_URL: url, CHECKPOINT_DISABLE: "1" };
  return execFileSync("node_modules/.bin/prisma", options, { encoding: "utf8", env });
}

runPrisma(urls[0], "db", "push");
console.log(runPrisma(urls[1], "db", "pull", "--print", "--force"));

const { PrismaClient } = await import("@prisma/client");
const clients = urls.map((connectionString) => new PrismaClient({ adapter: new PrismaPg({ connectionString }) }));
const db = clients[0];

const project = await db.project.create({
  data: { name: "api", options: { color: "blue" }, labels: ["a"], tasks: { create: [{ number: 1 }, { number: 2 }] } },
});
const key = { projectId: project.id, number: 2 };
await db.task.upsert({ where: { projectId_number: key }, create: key, update: { status: "done" } });
assert.deepEqual(
  await db.project.findFirst({
    where: { options: { path: ["color"], equals: "blue" }, labels: { has: "a" } },
    select: { _count: { select: { tasks: true } }, tasks: { select: { status: true }, orderBy: { number: "asc" } } },
  }),
  { _count: { tasks: 2 }, tasks: [{ status: "open" }, { status: "done" }] },
);

await db.receipt.create({ data: { projectId: project.id } });
await assert.rejects(db.project.delete({ where: { id: project.id } }), { code: "P2003" });
await db.receipt.deleteMany();
await db.project.delete({ where: { id: project.id } });
assert.equal(await db.task.count(), 0);

const { id } = await db.project.create({ data: { name: "contended" } });
await Promise.all(
  clients.map(async (client) => {
    for (let count = 0; count < 10; count++) {
      await client.$transaction(async (transaction) => {
        const { taskCount } = await transaction.project.update({ where: { id }, data: { taskCount: { increment: 1 } } });
        await transaction.task.create({ data: { projectId: id, number: taskCount } });
      });
    }
  }),
);
assert.deepEqual(await db.task.aggregate({ _count: true, _max: { number: true } }), { _count: 30, _max: { number: 30 } });
await Promise.all(clients.map((client) => client.$disconnect()));
