// query HOST:PORT CATALOG SCHEMA
package main

import (
	"database/sql"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/trinodb/trino-go-client/trino"
)

func main() {
	db, err := sql.Open("trino", fmt.Sprintf("http://ann@%s?catalog=%s&schema=%s", os.Args[1], os.Args[2], os.Args[3]))
	check(err)
	show(db, "SELECT * FROM loads ORDER BY load_id")
	show(db, "SELECT count(*) FROM loads WHERE picked_at < ?", time.Date(2024, 2, 1, 0, 0, 0, 0, time.UTC))
	show(db, "SELECT ?, ?, ?, ?, ?", "it's", 7, true, trino.Date(2024, 2, 29), []string{"a", "b"})
	show(db, "SELECT ?", time.Date(2024, 7, 1, 12, 0, 0, 1000, time.FixedZone("", 19800)))
	_, err = db.Query("SELECT nope FROM loads")
	fmt.Println(err != nil && strings.Contains(err.Error(), "nope"))
}

func show(db *sql.DB, query string, parameters ...any) {
	rows, err := db.Query(query, parameters...)
	check(err)
	types, err := rows.ColumnTypes()
	check(err)
	values, targets := make([]any, len(types)), make([]any, len(types))
	for n, column := range types {
		fmt.Println(column.Name(), column.DatabaseTypeName())
		targets[n] = &values[n]
	}
	for rows.Next() {
		check(rows.Scan(targets...))
		fmt.Println(values...)
	}
	check(rows.Err())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
