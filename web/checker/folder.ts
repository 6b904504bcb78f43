import { readdir, readFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { MAX_FILE_SIZE } from "./record.ts";
import type { Source } from "./sources.ts";

/** Reads a regular file no larger than a record's may be. */
export async function readBounded(path: string): Promise<Uint8Array> {
  const info = await stat(path);
  if (!info.isFile()) throw new Error(`${path} is not a regular file`);
  if (info.size > MAX_FILE_SIZE) throw new Error(`${path} is larger than any file of a record`);
  return new Uint8Array(await readFile(path));
}

async function listFiles(folder: string, prefix: string): Promise<string[]> {
  const items = await readdir(join(folder, prefix), { withFileTypes: true });
  const lists = items.map(async (item) =>
    item.isDirectory() ? listFiles(folder, `${prefix}${item.name}/`) : [prefix + item.name],
  );
  return (await Promise.all(lists)).flat();
}

export function folderSource(folder: string): Source {
  return { name: folder, read: (path) => readBounded(join(folder, path)), list: () => listFiles(folder, "") };
}
