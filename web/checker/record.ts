/** Reads a copy of the record, and lets out only what its hashes vouch for (record.md). */
import { sha256 } from "@noble/hashes/sha2.js";
import { Cursor, equalBytes, hex, join, split } from "../protocol/bytes.ts";
import { rowsPerChunk, type BlobName } from "../protocol/entry.ts";
import { generate } from "../protocol/lists.ts";
import { leafHash, treeRoot, type Tree } from "../protocol/merkle.ts";
import { Fault, within } from "./fault.ts";
import { List } from "./list.ts";

/** Where a copy of the record is. */
export interface Source {
  /** Returns a file of at most MAX_FILE_SIZE bytes, or rejects with the reason why not. */
  read(path: string): Promise<Uint8Array>;
  /** Returns every file's path. A source that can do so is checked for damage in every file, needed or not. */
  list?(): Promise<string[]>;
}

export const TILE_WIDTH = 256;

/** No file of a record is larger than a full bundle of the longest entries. */
export const MAX_FILE_SIZE = TILE_WIDTH * (2 + 65535);

export function tilePath(level: number | "entries", index: number, width: number): string {
  const digits = String(index);
  const groups = digits.padStart(3 * Math.ceil(digits.length / 3), "0").replace(/\d{3}(?=\d)/g, "x$&/");
  return `tile/${level}/${groups}${width < TILE_WIDTH ? `.p/${width}` : ""}`;
}

/** Makes the blob of some rows, as a record would name it. */
export function listOf(rows: readonly Uint8Array[], rowSize: number): List {
  const bytes = join(rows);
  const index = join(split(bytes, rowsPerChunk(rowSize) * rowSize).map((chunk) => sha256(chunk)));
  return new List(sha256(index), bytes);
}

function damaged(check: string, message: string): Fault {
  return new Fault(check, "publisher", message);
}

export class RecordCopy {
  private readonly paths = new Set<string>();
  private readonly chunks = new Map<string, Uint8Array>();

  constructor(private readonly source: Source) {}

  /** Whether every file is to be checked, and not only those that the result needs. */
  get exhaustive(): boolean {
    return this.source.list !== undefined;
  }

  /** Reads a file that `check` needs. */
  async file(path: string, check: string): Promise<Uint8Array> {
    this.paths.add(path);
    try {
      return await this.source.read(path);
    } catch (error) {
      throw damaged(check, `${path} cannot be read: ${error instanceof Error ? error.message : String(error)}`);
    }
  }

  /** Makes check A5, and returns the log's entries with their leaf hashes. */
  async log({ size, root }: Tree, onProgress: (done: number) => void) {
    const entries: Uint8Array[] = [];
    for (let index = 0; entries.length < size; index++) {
      onProgress(entries.length);
      entries.push(...(await this.bundle(index, Math.min(TILE_WIDTH, size - entries.length))));
    }
    const leaves = entries.map(leafHash);
    if (!equalBytes(treeRoot(leaves), root)) throw damaged("A5", "R3: the entries do not hash into the signed root");
    if (this.exhaustive) await this.checkTiles(0, leaves);
    return { entries, leaves };
  }

  /** Makes check A7 on a blob, and returns its chunks, or undefined if it is malformed. */
  async blob({ rows, rowSize, digest }: BlobName): Promise<Uint8Array[] | undefined> {
    const perChunk = rowsPerChunk(rowSize);
    const index = await this.chunk(digest);
    if (index.length !== 32 * Math.ceil(rows / perChunk)) return undefined;
    const chunks: Uint8Array[] = [];
    for (const hash of split(index, 32)) chunks.push(await this.chunk(hash));
    const sized = chunks.every((chunk, i) => chunk.length === rowSize * Math.min(perChunk, rows - i * perChunk));
    return sized ? chunks : undefined;
  }

  /** Makes check A16, once every file that belongs to the record has been read. */
  async checkNoOtherFile(): Promise<void> {
    const stray = (await this.source.list?.())?.find((path) => !this.paths.has(path) && path !== "index.html");
    if (stray !== undefined) throw damaged("A16", `${JSON.stringify(stray)} is no part of the record`);
  }

  private async bundle(index: number, width: number): Promise<Uint8Array[]> {
    const cursor = new Cursor(await this.file(tilePath("entries", index, width), "A5"), `R3: bundle ${index}`);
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
      if (!equalBytes(await this.file(path, "A5"), join(tile)))
        throw damaged("A5", `R3: ${path} does not match the log`);
      if (tile.length === TILE_WIDTH) above.push(treeRoot(tile));
    }
    if (above.length > 0) await this.checkTiles(level + 1, above);
  }

  private async chunk(hash: Uint8Array): Promise<Uint8Array> {
    const path = `chunk/${hex(hash)}`;
    let chunk = this.chunks.get(path);
    if (!chunk) {
      chunk = await this.file(path, "A7");
      if (!equalBytes(sha256(chunk), hash)) throw damaged("A7", `${path} does not match its hash`);
      this.chunks.set(path, chunk);
    }
    return chunk;
  }
}
