# Rails' ActiveRecord: a migration, the models, the schema dump, and the migration undone.
require "logger"
require "active_record"
require "pg"

options = PG::Connection.conninfo_parse(ARGV[0]).to_h { |it| [it[:keyword].to_sym, it[:val]] }.compact
ActiveRecord::Base.establish_connection(adapter: "postgresql", database: options[:dbname], **options)
ActiveRecord::Migration.verbose = false

class CreateLedger < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :accounts, id: :uuid, comment: "Who holds money" do |t|
      t.string :code, null: false, limit: 32, index: { unique: true }
      t.decimal :balance, precision: 19, scale: 4, default: 0, null: false
      t.jsonb :settings, default: {}
      t.text :tags, array: true, default: []
      t.interval :hold
      t.integer :lock_version, default: 0
      t.timestamps default: -> { "CURRENT_TIMESTAMP" }
    end
    create_table :entries do |t|
      t.references :account, type: :uuid, null: false, foreign_key: { on_delete: :cascade }
      t.string :key
      t.integer :cents
      t.check_constraint "cents <> 0", name: "moves_money"
    end
    add_index :entries, :key, unique: true, where: "key IS NOT NULL"
    up_only { add_index :accounts, "lower(code)", name: "by_lower_code" }
    rename_column :entries, :key, :request
    change_column_null :entries, :cents, false, 1
    up_only { change_column :entries, :cents, :bigint }
  end
end

class Account < ActiveRecord::Base
  has_many :entries
  attribute :hold, :interval
end

class Entry < ActiveRecord::Base
  belongs_to :account
end

def attempt
  yield
rescue ActiveRecord::ActiveRecordError => error
  puts error.class
end

CreateLedger.migrate(:up)
account = Account.create!(code: "fees", tags: %w[a b], hold: 90.minutes, settings: { limit: 5 })
stale = Account.find(account.id)
account.with_lock do
  account.entries.create!(request: "r1", cents: 250)
  account.update!(balance: account.balance + 2.5)
  attempt { Entry.transaction(requires_new: true) { account.entries.create!(request: "r1", cents: 1) } }
end
attempt { stale.update!(code: "late") }
attempt { Entry.create!(account_id: SecureRandom.uuid, cents: 1) }
rows = %w[r1 r2].map { |request| { account_id: account.id, request: request, cents: 7 } }
p Entry.upsert_all(rows, unique_by: :index_entries_on_request, returning: %w[request cents]).rows
Account.transaction(isolation: :serializable) { p Account.joins(:entries).group(:code).sum(:cents) }
p Account.includes(:entries).where("settings @> ?", { limit: 5 }.to_json).map { |it| [it.balance, it.hold, it.tags, it.entries.size] }
Entry.transaction { p Entry.order(:id).limit(1).lock("FOR UPDATE SKIP LOCKED").pluck(:request) }
p Entry.in_batches(of: 1).update_all("cents = cents + 1"), Entry.distinct.count(:cents)
ActiveRecord::Base.connection.then { |it| p it.get_advisory_lock(1), it.reset_pk_sequence!("entries") }
ActiveRecord::SchemaDumper.dump
CreateLedger.migrate(:down)
p ActiveRecord::Base.connection.tables
