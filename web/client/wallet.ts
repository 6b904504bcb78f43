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
import { announceChange } from "./tabs.ts";

/** The format's version is in the name, so that pages of different releases can share an origin. */
const DATABASE = "hustings/v1";
const STORE = "wallets";

/**
 * `secret` is this device's own, and `restored` the one that is known to have claimed, here or on another device.
 * `stamp` shows that the member opened their ballot in time. `order` is the seed for the order of candidates.
 * `seen` names the changes that the ballot had at first sight, and `read` those that the member has read since.
 * `pressed` is the member's press of Cast, and `dropped` the ciphertext of one that the page has given up.
 * `released` is the press whose ballot may leave the device, which is final unless a club's restore ends its signature.
 * `lost` is a receipt whose ballot a club lacks, until the club says that it knows.
 * Release 4 and earlier stored only its encryption, as `confirmed`, and listed ballots that it stopped as `recalled`.
 */
const ITEMS = [
  "secret",
  "restored",
  "signature",
  "stamp",
  "order",
  "seen",
  "read",
  "draft",
  "pressed",
  "dropped",
  "released",
  "confirmed",
  "recalled",
  "lost",
  "receipt",
] as const;
export type Item = (typeof ITEMS)[number];

/** Stands in an erased item's place, so that other tabs do not take it for one that the browser has lost. */
const ERASED = null;

/** How long storage may take before the page asks whether it has lost the work. */
const FIRST_PROBE_MS = 1500;
/** The events of two connections need not come in the order in which their work ended. */
const LATE_EVENT_MS = 1000;

/** The browser would not store or return something. */
export class StorageError extends Error {}

let connection: Promise<IDBDatabase> | undefined;

function connect(opening: IDBOpenDBRequest): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => {
      // The browser closes the connection when the site's data is cleared.
      opening.result.onclose = opening.result.onversionchange = () => {
        opening.result.close();
        connection = undefined;
      };
      resolve(opening.result);
    };
    opening.onerror = () => reject(opening.error ?? new StorageError());
  });
}

/** The transactions under way that need the page in order to end. There is no set while the page is left. */
let running: Set<IDBTransaction> | undefined = new Set();

// A browser may keep a page that was left, for Back. Those transactions then never end, and would hold up every other tab.
if (typeof document !== "undefined") {
  addEventListener("pageshow", () => (running ??= new Set()));
  addEventListener("pagehide", ({ persisted }) => {
    if (!persisted) return;
    for (const transaction of running ?? []) abandon(transaction);
    running = undefined;
  });
}

function abandon(transaction: IDBTransaction): void {
  try {
    transaction.abort();
  } catch (error) {
    // One that is already being committed needs the page no more.
    if ((error as DOMException).name !== "InvalidStateError") throw error;
  }
}

/** Resolves once the browser has ended every transaction that began before. It changes nothing, and needs no page to end. */
async function probe(): Promise<void> {
  const database = await connect(indexedDB.open(DATABASE));
  const transaction = database.transaction(STORE, "readwrite");
  transaction.objectStore(STORE).count("");
  transaction.commit();
  database.close();
  await new Promise((resolve) => transaction.addEventListener("complete", resolve));
}

/**
 * Waits for some work, unless the browser has lost it. While it clears a site's data, it may never fire any of the
 * events that end a request or a transaction. Time alone shows nothing, since slow work may still land. But the browser
 * takes work in order, so what is still unanswered after a later `probe` has ended will never be done.
 */
function unlessLost<T>(target: EventTarget, ends: string[], work: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    let ended = false;
    for (const end of ends) target.addEventListener(end, () => (ended = true));
    const later = (ms: number, then: () => void) => setTimeout(() => ended || then(), ms);
    function giveUp() {
      ended = true;
      reject(new StorageError("the browser has lost a request"));
    }
    // A probe can fail or be lost too. The next one then tells.
    function look(ms: number) {
      later(ms, () => {
        if (running)
          probe().then(
            () => later(LATE_EVENT_MS, giveUp),
            () => undefined,
          );
        look(2 * ms);
      });
    }
    look(FIRST_PROBE_MS);
    work.then(resolve, reject);
  });
}

function open(): Promise<IDBDatabase> {
  const opening = indexedDB.open(DATABASE);
  return unlessLost(opening, ["success", "error"], connect(opening));
}

/**
 * Runs one transaction, and returns what `work` returned once all is on the disk. A `write` is committed at once, so it
 * ends even if the page is left. An `update` reads before it writes, and like a `read` is aborted if the page is left.
 */
async function transact<T>(kind: "read" | "write" | "update", work: (store: IDBObjectStore) => T): Promise<T> {
  try {
    const database = await (connection ??= open());
    if (!running && kind !== "write") throw new StorageError("the page has been left");
    const transaction = database.transaction(STORE, kind === "read" ? "readonly" : "readwrite", {
      durability: "strict",
    });
    const requests = work(transaction.objectStore(STORE));
    if (kind === "write") transaction.commit();
    else running?.add(transaction);
    const ending = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error ?? new StorageError());
    });
    await unlessLost(transaction, ["complete", "abort"], ending).finally(() => running?.delete(transaction));
    if (kind !== "read") announceChange();
    return requests;
  } catch (cause) {
    connection = undefined;
    throw new StorageError("the browser's storage failed", { cause });
  }
}

/** Tells whether this browser holds no wallet at all, and so no member's credential. */
export async function holdsNoWallet(): Promise<boolean> {
  const items = await transact("read", (store) => store.count());
  return items.result === 0;
}

/**
 * All of a browser's tabs share one wallet for each member. A tab also holds every item that it has seen in memory, so
 * it can finish the vote even if the browser clears its storage meanwhile.
 */
export class Wallet {
  private readonly root: Transcript;
  private readonly held = new Map<Item, Uint8Array>();
  /** The items whose last change this tab could not store. What the browser holds for them is out of date. */
  private readonly unsaved = new Set<Item>();
  /** How often this tab has replaced or erased an item. */
  private changes = 0;

  /** `codes` is in the registrars' order. */
  constructor({ id, suite }: Election, codes: readonly Code[]) {
    this.root = Transcript.start("hustings/v1/wallet", id);
    for (const { secret } of codes) this.root.append("code", suite.group.scalars.encode(secret));
  }

  /** Names the wallet in the tab's history. */
  tag(): string {
    return hex(this.root.copy().digest("tag").subarray(0, 8));
  }

  /** Returns a key, for what a tab stores outside the wallet about one ballot. */
  keyFor(ciphertext: Uint8Array): Uint8Array {
    return this.root.copy().append("ballot", ciphertext).digest("key").slice(32);
  }

  /** Reads what other tabs and earlier visits have stored. */
  async load(): Promise<void> {
    const before = this.changes;
    const readAll = () => transact("read", (store) => ITEMS.map((item) => [item, store.get(this.name(item))] as const));
    // A browser that is clearing the site's data cuts a read off. The next one connects afresh.
    const reads = await readAll().catch(readAll);
    // A read that began before this tab's latest change would undo it.
    if (this.changes !== before) return this.load();
    for (const [item, read] of reads) if (!this.unsaved.has(item)) this.hold(item, read);
    const receipt = this.held.get("receipt");
    if (!receipt) return;
    for (const item of ITEMS) if (item !== "receipt") this.held.delete(item);
    // A tab that had not heard of the receipt may have stored more.
    if (reads.some(([item, read]) => item !== "receipt" && read.result !== undefined)) await this.clear(receipt);
  }

  get(item: Item): Uint8Array | undefined {
    return this.held.get(item);
  }

  /** Holds values at once, and then stores them in one step. */
  put(...values: (readonly [Item, Uint8Array])[]): Promise<void> {
    return this.replace(values);
  }

  /** Stores a value unless the item has one, even if another tab races this one, and returns the value that it has. */
  async keepFirst(item: Item, fresh: Uint8Array): Promise<Uint8Array> {
    let value = this.held.get(item) ?? fresh;
    if (this.unsaved.has(item)) return this.put([item, value]).then(() => value);
    // The update would be lost if the member left at once, so a write goes ahead of it. That fails if the item is there
    // or erased. The update then finds out which, and meets any other fault for itself.
    if (!this.held.has(item))
      transact("write", (store) => this.write(store, item, value, "add")).catch(() => undefined);
    const earlier = await transact("update", (store) => {
      const read = store.get(this.name(item));
      read.onsuccess = () => {
        if (read.result === ERASED) value = fresh;
        if (!read.result) this.write(store, item, value);
      };
      return read;
    });
    value = this.hold(item, earlier) ?? value;
    this.held.set(item, value);
    return value;
  }

  erase(...items: Item[]): Promise<void> {
    return this.replace(items.map((item) => [item, ERASED]));
  }

  /** Puts a secret in the place of a receipt, in one step. */
  reopen(secret: Uint8Array | undefined, lost: Uint8Array): Promise<void> {
    return this.replace([
      ["receipt", ERASED],
      ["restored", secret ?? ERASED],
      ["lost", lost],
    ]);
  }

  /** Erases every item, and in the same step stores a receipt if there is one. */
  async clear(receipt?: Uint8Array): Promise<void> {
    this.changes++;
    this.held.clear();
    if (receipt) this.held.set("receipt", receipt);
    await transact("write", (store) => {
      for (const item of ITEMS) store.delete(this.name(item));
      if (receipt) store.put(this.cipher("receipt").encrypt(receipt), this.name("receipt"));
    });
  }

  private async replace(values: (readonly [Item, Uint8Array | typeof ERASED])[]): Promise<void> {
    this.changes++;
    for (const [item, value] of values) {
      if (value) this.held.set(item, value);
      else this.held.delete(item);
    }
    try {
      await transact("write", (store) => values.map(([item, value]) => this.write(store, item, value)));
    } catch (error) {
      for (const [item] of values) this.unsaved.add(item);
      throw error;
    }
    for (const [item] of values) this.unsaved.delete(item);
  }

  /** A step that ends after the receipt has come leaves nothing beside it. */
  private write(
    store: IDBObjectStore,
    item: Item,
    value: Uint8Array | typeof ERASED,
    how: "put" | "add" = "put",
  ): void {
    if (item !== "receipt" && this.held.has("receipt")) return;
    store[how](value && this.cipher(item).encrypt(value), this.name(item));
  }

  /** Decrypts and holds what a finished read has found, if anything. */
  private hold(item: Item, read: IDBRequest): Uint8Array | undefined {
    if (read.result === ERASED) this.held.delete(item);
    if (!read.result) return undefined;
    try {
      return this.held.set(item, this.cipher(item).decrypt(read.result as Uint8Array)).get(item);
    } catch (cause) {
      throw new StorageError("a stored item is damaged", { cause });
    }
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
