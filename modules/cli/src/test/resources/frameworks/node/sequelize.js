// Arguments: the URLs of three servers. Prints the schema that Sequelize reads back.
import assert from "node:assert/strict";
import { DataTypes, ForeignKeyConstraintError, Sequelize } from "sequelize";

function connect(url) {
  const sequelize = new Sequelize(url, { logging: false });
  const Project = sequelize.define("project", {
    name: { type: DataTypes.STRING(40), allowNull: false, unique: true },
    taskCount: { type: DataTypes.INTEGER, allowNull: false, defaultValue: 0 },
    options: DataTypes.JSONB,
    labels: DataTypes.ARRAY(DataTypes.TEXT),
  });
  const Task = sequelize.define(
    "task",
    { number: DataTypes.INTEGER, status: { type: DataTypes.ENUM("open", "done"), defaultValue: "open" } },
    { indexes: [{ unique: true, fields: ["projectId", "number"] }] },
  );
  const Receipt = sequelize.define("receipt", {});
  Project.hasMany(Task, { onDelete: "CASCADE" });
  Project.hasMany(Receipt, { onDelete: "RESTRICT" });
  return { sequelize, Project, Task, Receipt };
}

const clients = process.argv.slice(2).map(connect);
const { sequelize, Project, Task, Receipt } = clients[0];
const schema = sequelize.getQueryInterface();
await sequelize.sync();
await sequelize.sync({ force: true });
await schema.addColumn("tasks", "name", DataTypes.STRING(20));
await schema.changeColumn("tasks", "name", { type: DataTypes.TEXT, defaultValue: "untitled" });
await schema.renameColumn("tasks", "name", "title");
for (const table of (await schema.showAllTables()).sort()) {
  console.log(Object.entries(await schema.describeTable(table)).sort());
  console.log((await schema.showIndex(table)).map((index) => index.definition));
  console.log(await schema.getForeignKeyReferencesForTable(table));
}

const project = await Project.create(
  { name: "api", options: { color: "blue" }, labels: ["a"], tasks: [{ number: 1 }, { number: 2 }] },
  { include: Task },
);
await Task.upsert({ projectId: project.id, number: 2, status: "done" }, { conflictFields: ["projectId", "number"] });
const found = await Project.findOne({ where: { "options.color": "blue" }, include: Task, order: [[Task, "number"]] });
assert.deepEqual(found.tasks.map((task) => task.status), ["open", "done"]);

const receipt = await Receipt.create({ projectId: project.id });
await assert.rejects(project.destroy(), ForeignKeyConstraintError);
await receipt.destroy();
await project.destroy();
assert.equal(await Task.count(), 0);

await Project.create({ name: "contended" });
await Promise.all(
  clients.map(async (client) => {
    for (let count = 0; count < 10; count++) {
      await client.sequelize.transaction(async (transaction) => {
        const locked = await client.Project.findOne({ transaction, lock: true });
        await locked.update({ taskCount: locked.taskCount + 1 }, { transaction });
        await locked.createTask({ number: locked.taskCount }, { transaction });
      });
    }
  }),
);
assert.deepEqual([await Task.count(), await Task.max("number")], [30, 30]);
await Promise.all(clients.map((client) => client.sequelize.close()));
