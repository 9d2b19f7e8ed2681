// Run by ClientCompatibilityTest, with the connection URL as its argument.
import assert from 'node:assert/strict';
import pg from 'pg';

const pool = new pg.Pool({ connectionString: process.argv[2], options: '-c cascade_wait=60s' });
const client = await pool.connect();

await client.query('BEGIN');
const { rows } = await client.query('INSERT INTO projects (name) VALUES ($1), ($2) RETURNING id', ['kept', 'deleted']);
for (const project of rows) {
  await client.query({
    name: 'insert_tasks',
    text: 'INSERT INTO tasks (id, project_id) SELECT $1::bigint * 100 + n, $1 FROM unnest($2::integer[]) AS n',
    values: [project.id, [1, 2, 3]],
  });
}
await client.query('COMMIT');
client.release();

const values = { flag: true, time: new Date('2020-02-29T12:00:00.123Z'), document: { a: [1, 'é'] }, data: Buffer.from([0, 255]) };
const echo = await pool.query(
  'SELECT $1::boolean AS flag, $2::timestamptz AS time, $3::jsonb AS document, $4::bytea AS data', Object.values(values));
assert.deepEqual(echo.rows, [values]);

assert.equal((await pool.query('DELETE FROM projects WHERE id = $1', [rows[1].id])).rowCount, 1);
await assert.rejects(
  pool.query('INSERT INTO tasks (id, project_id) VALUES (0, $1)', [rows[1].id]),
  { code: '23503', schema: 'public', table: 'tasks', constraint: 'tasks_project_id_fkey' });
await pool.end();
