/** Reads a copy of the record, and lets out only what its hashes vouch for (record.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { Cursor, equalBytes, fromUtf8, hex, join, split } from "../protocol/bytes.ts";
import { verifyCheckpoint, type Checkpoint } from "../protocol/checkpoint.ts";
import { chunkCount, type BlobName } from "../protocol/entry.ts";
import { generate } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { leafHash, treeRoot, type Tree } from "../protocol/merkle.ts";
import { Absence, Fault, within } from "./fault.ts";
import { chunkLength, chunksOf } from "./layout.ts";
import { List } from "./list.ts";
import { fromAny, Unavailable, Unfinished, type Source } from "./sources.ts";

export const TILE_WIDTH = 256;

/** No file of a record is larger than a full bundle of the longest entries. */
export const MAX_FILE_SIZE = TILE_WIDTH * (2 + 65535);

const MAX_CHUNK_SIZE = 2 ** 24;

export function tilePath(level: number | "entries", index: number, width: number): string {
  const digits = String(index);
  const groups = digits.padStart(3 * Math.ceil(digits.length / 3), "0").replace(/\d{3}(?=\d)/g, "x$&/");
  return `tile/${level}/${groups}${width < TILE_WIDTH ? `.p/${width}` : ""}`;
}

/** Makes the blob of some rows, as a record would name it. */
export function listOf(rows: readonly Uint8Array[], rowSize: number, columns = 1): List {
  const bytes = join(rows);
  const index = join(chunksOf(bytes, rowSize, columns).map((chunk) => sha256(chunk)));
  return new List(sha256(index), bytes);
}

function damaged(check: string, message: string): Fault {
  return new Fault(check, "publisher", message);
}

/** Once one source has given a checkpoint, the others have this long to give a later one. */
const PATIENCE_MS = 2000;

/** Returns the values of the promises that succeed within PATIENCE_MS. */
async function prompt<T>(promises: readonly Promise<T>[]): Promise<T[]> {
  const values: T[] = [];
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise((resolve) => (timer = setTimeout(resolve, PATIENCE_MS)));
  await Promise.race([late, Promise.allSettled(promises.map(async (promise) => values.push(await promise)))]);
  clearTimeout(timer);
  return [...values];
}

export class RecordCopy {
  /** Whether every file is to be checked, and not only those that the result needs. */
  readonly exhaustive: boolean;
  private readonly sources: Source[];
  private readonly paths = new Set<string>();
  private readonly chunks = new Map<string, Uint8Array>();
  private election?: string;
  private listed?: Promise<Set<string>>;

  constructor(sources: readonly Source[]) {
    this.sources = [...sources];
    this.exhaustive = sources.some((source) => source.list !== undefined);
  }

  /** Reads a file that `check` needs, from the first source whose bytes `accept` does not fail. */
  file<T>(path: string, check: string, accept: (bytes: Uint8Array) => T): Promise<T> {
    return fromAny(this.sources, async (source) => accept(await this.read(source, path, check)));
  }

  /** Settles which election this is, and adds the replicas that the sources name. */
  async identify(election: Election): Promise<void> {
    this.election = hex(election.id);
    // A mirror has no address book, and one that fails its checks is not used.
    const peers = await prompt(this.sources.flatMap((source) => source.peers?.(election) ?? []));
    for (const peer of peers.flat()) if (!this.sources.some(({ name }) => name === peer.name)) this.sources.push(peer);
  }

  /** Returns the record in a folder of this one, which must then check that folder's files itself. */
  async below(folder: string): Promise<RecordCopy> {
    const own = [...(await this.list())].filter((path) => path.startsWith(folder));
    for (const path of own) this.paths.add(path);
    const list = () => Promise.resolve(own.map((path) => path.slice(folder.length)));
    return new RecordCopy(
      this.sources.map((source) => ({
        name: source.name + folder,
        read: (path, election) => source.read(folder + path, election),
        list: source.list && list,
      })),
    );
  }

  /** Makes check A4. It returns the checkpoints that the sources have, the longest first. */
  async checkpoints(election: Election): Promise<Checkpoint[]> {
    const ask = (source: Source) => this.checkpoint(source, election);
    const found = await prompt(this.sources.length > 1 ? this.sources.map(ask) : []);
    return found.length > 0 ? found.sort((a, b) => b.size - a.size) : [await fromAny(this.sources, ask)];
  }

  /**
   * Returns a checkpoint of at least so many entries, for which it waits for every source. The log is called short only if
   * every source says so, since those that answered first may lag.
   */
  reach(election: Election, size: number): Promise<Checkpoint> {
    return fromAny(this.sources, async (source) => {
      const own = await this.checkpoint(source, election);
      if (own.size < size) throw damaged("A17", `a signed log has ${size} entries, and this copy only ${own.size}`);
      return own;
    });
  }

  private async checkpoint(source: Source, election: Election): Promise<Checkpoint> {
    const note = fromUtf8(await this.read(source, "checkpoint", "A4"));
    return within("A4", () => verifyCheckpoint(election, note), "publisher");
  }

  /** Makes check A5, and returns the log's entries with their leaf hashes. */
  async log({ size, root }: Tree, onProgress: (done: number) => void) {
    const read = async (sources: Source[], patient: boolean) => {
      const entries: Uint8Array[] = [];
      for (let index = 0; entries.length < size; index++) {
        onProgress(entries.length);
        const width = Math.min(TILE_WIDTH, size - entries.length);
        entries.push(...(await fromAny(sources, (source) => this.bundle(source, index, width), patient)));
      }
      const leaves = entries.map(leafHash);
      return equalBytes(treeRoot(leaves), root) ? { entries, leaves } : undefined;
    };
    // Only the whole log can be compared with the root. If it differs, each source in turn gets the first say, however slow.
    const prefer = async (preferred: Source) => {
      const sources = [preferred, ...this.sources.filter((source) => source !== preferred)];
      const found = await read(sources, true);
      if (found) return found;
      const message = "R3: the entries do not hash into the signed root";
      throw sources[0] === preferred
        ? damaged("A5", message)
        : new Unavailable(`it lacks a bundle, and with the others' ${message}`);
    };
    const log = (await read(this.sources, false)) ?? (await fromAny([...this.sources], prefer, true));
    if (this.exhaustive) await this.checkTiles(0, log.leaves);
    return log;
  }

  /** Makes check A7 on a blob, and returns its chunks, or undefined if it is malformed. */
  async blob(name: BlobName): Promise<Uint8Array[] | undefined> {
    const index = await this.chunk(name.digest);
    if (index.length !== 32 * chunkCount(name)) return undefined;
    const chunks: Uint8Array[] = [];
    for (const hash of split(index, 32)) chunks.push(await this.chunk(hash));
    const sized = chunks.every((chunk, i) => chunk.length === chunkLength(name, i));
    return sized ? chunks : undefined;
  }

  /** Says whether the whole of a middle list is there. Whatever a folder has of it must pass A7. */
  async has(name: BlobName): Promise<boolean> {
    const index = await this.optionalChunk(name.digest);
    if (index?.length !== 32 * chunkCount(name)) return index !== undefined;
    let whole = true;
    for (const hash of split(index, 32)) if (!(await this.optionalChunk(hash))) whole = false;
    return whole;
  }

  /** Makes check A16, once every file that belongs to the record has been read. */
  async checkNoOtherFile(): Promise<void> {
    const stray = [...(await this.list())].find((path) => !this.paths.has(path) && path !== "index.html");
    if (stray !== undefined) throw damaged("A16", `${JSON.stringify(stray)} is no part of the record`);
  }

  private list(): Promise<Set<string>> {
    const lists = () => Promise.all(this.sources.flatMap((source) => source.list?.() ?? []));
    return (this.listed ??= lists().then((each) => new Set(each.flat())));
  }

  private async optionalChunk(hash: Uint8Array): Promise<Uint8Array | undefined> {
    if (this.exhaustive) return (await this.list()).has(`chunk/${hex(hash)}`) ? this.chunk(hash) : undefined;
    try {
      return await this.chunk(hash);
    } catch (error) {
      if (error instanceof Unfinished || error instanceof Fault) return undefined;
      throw error;
    }
  }

  private async read(source: Source, path: string, check: string): Promise<Uint8Array> {
    this.paths.add(path);
    try {
      return await source.read(path, this.election);
    } catch (error) {
      const message = `${path} cannot be read: ${error instanceof Error ? error.message : String(error)}`;
      if (error instanceof Unavailable) throw new Unavailable(message, error.pause);
      const absent = this.exhaustive && !(await this.list()).has(path);
      throw absent ? new Absence(check, "publisher", message) : damaged(check, message);
    }
  }

  private async bundle(source: Source, index: number, width: number): Promise<Uint8Array[]> {
    const cursor = new Cursor(await this.read(source, tilePath("entries", index, width), "A5"), `R3: bundle ${index}`);
    const read = () => {
      const entries = generate(width, () => cursor.sized());
      cursor.end();
      return entries;
    };
    return within("A5", read, "publisher");
  }

  private async checkTiles(level: number, hashes: readonly Uint8Array[]): Promise<void> {
    const above: Uint8Array[] = [];
    for (let index = 0; index * TILE_WIDTH < hashes.length; index++) {
      const tile = hashes.slice(index * TILE_WIDTH, (index + 1) * TILE_WIDTH);
      const path = tilePath(level, index, tile.length);
      await this.file(path, "A5", (bytes) => {
        if (!equalBytes(bytes, join(tile))) throw damaged("A5", `R3: ${path} does not match the log`);
      });
      if (tile.length === TILE_WIDTH) above.push(treeRoot(tile));
    }
    if (above.length > 0) await this.checkTiles(level + 1, above);
  }

  private async chunk(hash: Uint8Array): Promise<Uint8Array> {
    const path = `chunk/${hex(hash)}`;
    let chunk = this.chunks.get(path);
    if (!chunk) {
      chunk = await this.file(path, "A7", (bytes) => {
        if (bytes.length > MAX_CHUNK_SIZE) throw damaged("A7", `${path} is larger than any chunk`);
        if (!equalBytes(sha256(bytes), hash)) throw damaged("A7", `${path} does not match its hash`);
        return bytes;
      });
      this.chunks.set(path, chunk);
    }
    return chunk;
  }
}
