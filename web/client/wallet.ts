/**
 * Keeps one member's progress in the browser. Each item is encrypted, and named, under a key that only the member's
 * voting codes give, so the next person at the computer can neither read an item nor tell whose it is.
 */
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { hex } from "../protocol/bytes.ts";
import type { Code } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";
import { Transcript } from "../protocol/transcript.ts";

/** The format's version is in the name, so that pages of different releases can share an origin. */
const DATABASE = "hustings/v1";
const STORE = "wallets";

/** `secret` is this device's own, and `restored` one from another device. `pending` is a ballot with no receipt yet. */
export const ITEMS = ["secret", "restored", "signature", "order", "draft", "pending", "receipt"] as const;
export type Item = (typeof ITEMS)[number];

/** The browser would not store or return something. */
export class StorageError extends Error {}

let connection: Promise<IDBDatabase> | undefined;

function connect(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open(DATABASE);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error ?? new StorageError());
  });
}

/** Runs one transaction, and returns its request's result once all is on the disk. */
async function transact(mode: IDBTransactionMode, work: (store: IDBObjectStore) => IDBRequest): Promise<unknown> {
  try {
    const transaction = (await (connection ??= connect())).transaction(STORE, mode, { durability: "strict" });
    const request = work(transaction.objectStore(STORE));
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error ?? new StorageError());
    });
    return request.result;
  } catch (cause) {
    connection = undefined;
    throw new StorageError("the browser's storage failed", { cause });
  }
}

export class Wallet {
  private readonly root: Transcript;

  /** `codes` is in the registrars' order. */
  constructor({ id, suite }: Election, codes: readonly Code[]) {
    this.root = Transcript.start("hustings/v1/wallet", id);
    for (const { secret } of codes) this.root.append("code", suite.group.scalars.encode(secret));
  }

  async get(item: Item): Promise<Uint8Array | undefined> {
    const sealed = await transact("readonly", (store) => store.get(this.name(item)));
    try {
      return sealed === undefined ? undefined : this.cipher(item).decrypt(sealed as Uint8Array);
    } catch (cause) {
      throw new StorageError("a stored item is damaged", { cause });
    }
  }

  async put(item: Item, value: Uint8Array): Promise<void> {
    await transact("readwrite", (store) => store.put(this.cipher(item).encrypt(value), this.name(item)));
  }

  /** Stores a value unless the item has one, even if another tab races this one, and returns the value that it has. */
  async keepFirst(item: Item, value: Uint8Array): Promise<Uint8Array> {
    await transact("readwrite", (store) => {
      const earlier = store.count(this.name(item));
      earlier.onsuccess = () => earlier.result > 0 || store.add(this.cipher(item).encrypt(value), this.name(item));
      return earlier;
    });
    const kept = await this.get(item);
    if (!kept) throw new StorageError("the browser lost what it had stored");
    return kept;
  }

  async erase(...items: Item[]): Promise<void> {
    for (const item of items) await transact("readwrite", (store) => store.delete(this.name(item)));
  }

  /** This is private because the registrars can compute it too: nothing that leaves the device may depend on it. */
  private derive(item: Item): Uint8Array {
    return this.root.copy().digest(item);
  }

  private name(item: Item): string {
    return hex(this.derive(item).subarray(0, 32));
  }

  private cipher(item: Item) {
    return managedNonce(xchacha20poly1305)(this.derive(item).slice(32));
  }
}
