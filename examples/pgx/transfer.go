// Moves a cent for each transfer id on standard input, exactly once. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var retryable = regexp.MustCompile(`^(08|40|53|57|25006|58030)`)

func transfer(pool *pgxpool.Pool, id int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
		claim, err := tx.Exec(ctx, "INSERT INTO transfers VALUES ($1) ON CONFLICT DO NOTHING", id)
		if err != nil || claim.RowsAffected() == 0 {
			return err
		}
		const move = "UPDATE wallets SET cents = cents + $1 WHERE id = $2"
		var moves pgx.Batch
		moves.Queue(move, -1, 1)
		moves.Queue(move, 1, 2)
		return tx.SendBatch(ctx, &moves).Close()
	})
}

func main() {
	// The pool drops a broken connection, and looks for the writer when it opens the next.
	pool, err := pgxpool.New(context.Background(), os.Getenv("LEDGERLINE_DSN"))
	if err != nil {
		log.Fatal(err)
	}
	for id := int64(0); ; fmt.Println(id) {
		if _, err := fmt.Scan(&id); err != nil {
			return
		}
		for err := transfer(pool, id); err != nil; err = transfer(pool, id) {
			var refusal *pgconn.PgError
			if errors.As(err, &refusal) && !retryable.MatchString(refusal.Code) {
				log.Fatal(err)
			}
			log.Print("retrying: ", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}
