// Arguments: the URLs of three servers. Prints the columns that information_schema lists.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"reflect"
	"sync"

	"github.com/jackc/pgconn"
	"github.com/jackc/pgx/v4"
)

const schema = `
CREATE TYPE status AS ENUM ('open', 'done');
CREATE TABLE projects (id bigserial PRIMARY KEY, task_count int NOT NULL DEFAULT 0, options jsonb, labels text[]);
CREATE TABLE tasks (
  project_id bigint REFERENCES projects ON DELETE CASCADE, number int, status status DEFAULT 'open',
  PRIMARY KEY (project_id, number));
CREATE TABLE receipts (project_id bigint REFERENCES projects ON DELETE RESTRICT)`

var ctx = context.Background()

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func execute(connection *pgx.Conn, sql string, arguments ...any) {
	_, err := connection.Exec(ctx, sql, arguments...)
	checkError(err)
}

func queryValue[T any](connection *pgx.Conn, sql string, arguments ...any) (value T) {
	checkError(connection.QueryRow(ctx, sql, arguments...).Scan(&value))
	return value
}

func assertValue[T any](connection *pgx.Conn, sql string, expected T) {
	if actual := queryValue[T](connection, sql); !reflect.DeepEqual(actual, expected) {
		log.Panicf("%s: expected %v, got %v", sql, expected, actual)
	}
}

func checkQueries(connection *pgx.Conn) {
	options := map[string]string{"color": "blue"}
	id := queryValue[int64](connection, "INSERT INTO projects (options, labels) VALUES ($1, $2) RETURNING id", options, []string{"a"})
	assertValue(connection, "SELECT options FROM projects", options)
	assertValue(connection, "SELECT labels FROM projects", []string{"a"})
	_, err := connection.CopyFrom(ctx, pgx.Identifier{"tasks"}, []string{"project_id", "number"}, pgx.CopyFromRows([][]any{{id, 1}, {id, 2}}))
	checkError(err)
	batch := &pgx.Batch{}
	batch.Queue("UPDATE tasks SET status = $1 WHERE number = ANY ($2)", "done", []int32{2})
	batch.Queue("INSERT INTO receipts VALUES ($1)", id)
	checkError(connection.SendBatch(ctx, batch).Close())
	assertValue(connection, "SELECT array_agg(status::text ORDER BY number) FROM tasks", []string{"open", "done"})

	var violation *pgconn.PgError
	if _, err = connection.Exec(ctx, "DELETE FROM projects"); !errors.As(err, &violation) || violation.Code != "23503" {
		log.Panicf("expected SQLSTATE 23503, got %v", err)
	}
	execute(connection, "DELETE FROM receipts")
	execute(connection, "DELETE FROM projects WHERE id = $1", id)
	assertValue(connection, "SELECT count(*) FROM tasks", 0)
}

func createTask(connection *pgx.Conn, projectID int64) {
	checkError(connection.BeginFunc(ctx, func(pgx.Tx) error {
		number := queryValue[int](connection, "SELECT task_count + 1 FROM projects WHERE id = $1 FOR UPDATE", projectID)
		execute(connection, "UPDATE projects SET task_count = $1 WHERE id = $2", number, projectID)
		execute(connection, "INSERT INTO tasks VALUES ($1, $2)", projectID, number)
		return nil
	}))
}

func checkConcurrency(connections []*pgx.Conn) {
	id := queryValue[int64](connections[0], "INSERT INTO projects DEFAULT VALUES RETURNING id")
	var group sync.WaitGroup
	for _, connection := range connections {
		group.Add(1)
		go func(connection *pgx.Conn) {
			defer group.Done()
			for count := 0; count < 10; count++ {
				createTask(connection, id)
			}
		}(connection)
	}
	group.Wait()
	assertValue(connections[0], "SELECT ARRAY[count(*), max(number)] FROM tasks", []int64{30, 30})
}

func main() {
	var connections []*pgx.Conn
	for _, url := range os.Args[1:] {
		connection, err := pgx.Connect(ctx, url)
		checkError(err)
		connections = append(connections, connection)
	}
	execute(connections[0], schema)
	fmt.Println(queryValue[string](connections[1], `
		SELECT string_agg(concat_ws(' ', table_name, column_name, data_type, column_default), E'\n' ORDER BY table_name, ordinal_position)
		FROM information_schema.columns WHERE table_schema = 'public'`))
	checkQueries(connections[2])
	checkConcurrency(connections)
}
