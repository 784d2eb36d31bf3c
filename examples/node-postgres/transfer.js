// Moves a cent for each transfer id on standard input, exactly once. See ../README.md.
const readline = require('node:readline')
const { setTimeout: sleep } = require('node:timers/promises')
const { Client, DatabaseError } = require('pg')

const [, user, password, hosts, database] = process.env.LEDGERLINE_DSN.match(/\/\/(.*?):(.*)@(.*?)\/(\w+)/)

// node-postgres takes one host, so we ask each whether it is the writer.
async function connect() {
  for (const [host, port] of hosts.split(',').map((address) => address.split(':'))) {
    const client = new Client({ host, port, user, password, database, connectionTimeoutMillis: 2000 })
    client.on('error', () => {}) // The next query fails too.
    try {
      await client.connect()
      if (!(await client.query('SELECT pg_is_in_recovery() AS replica')).rows[0].replica) return client
    } catch (error) {
      if (!isRetryable(error)) throw error
    }
    client.end()
  }
  throw new Error('no node is the writer')
}

async function transfer(client, id) {
  await client.query('BEGIN')
  const claim = await client.query('INSERT INTO transfers VALUES ($1) ON CONFLICT DO NOTHING', [id])
  if (claim.rowCount === 1) {
    const move = { name: 'move', text: 'UPDATE wallets SET cents = cents + $1 WHERE id = $2' }
    await client.query({ ...move, values: [-1, 1] })
    await client.query({ ...move, values: [1, 2] })
  }
  await client.query('COMMIT')
}

function isRetryable(error) {
  return !(error instanceof DatabaseError) || /^(08|40|53|57|25006|58030)/.test(error.code)
}

async function main() {
  let client = null
  for await (const id of readline.createInterface({ input: process.stdin })) {
    for (;;) {
      try {
        client ??= await connect()
        await transfer(client, id)
        break
      } catch (error) {
        if (!isRetryable(error)) throw error
        console.error('retrying:', error.message)
        client?.end()
        client = null
        await sleep(100)
      }
    }
    console.log(id)
  }
  await client?.end()
}

main()
