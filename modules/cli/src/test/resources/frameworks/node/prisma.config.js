// Selects the WebAssembly schema engine, which npm installs. The native one is a separate download.
import { PrismaPg } from "@prisma/adapter-pg";
import pg from "pg";

const { CHAR, TEXT } = pg.types.builtins;
const [NAME, NAME_ARRAY, TEXT_ARRAY] = [19, 1003, 1009];
const TEXT_TYPES = { [CHAR]: TEXT, [NAME]: TEXT, [NAME_ARRAY]: TEXT_ARRAY };

// The adapter rejects the catalog's string types, on PostgreSQL too, so they are relabeled as text.
class CatalogClient extends pg.Client {
  constructor(options) {
    super(options);
    this.connection.prependListener("rowDescription", ({ fields }) =>
      fields.forEach((field) => (field.dataTypeID = TEXT_TYPES[field.dataTypeID] ?? field.dataTypeID)),
    );
  }
}

// The engine can leave a timer of 60 s behind, which would keep the process alive.
const startTimer = globalThis.setTimeout;
globalThis.setTimeout = (callback, delayMillis, ...rest) => {
  const timer = startTimer(callback, delayMillis, ...rest);
  return delayMillis === 60_000 ? timer.unref() : timer;
};

export default {
  experimental: { adapter: true },
  engine: "js",
  adapter: async () => new PrismaPg({ connectionString: process.env.DATABASE_URL, Client: CatalogClient, allowExitOnIdle: true }),
};
