/** The Merkle tree of RFC 6962. */
import { sha256 } from "@noble/hashes/sha2.js";
import { equalBytes, join, split } from "./bytes.ts";

export function leafHash(entry: Uint8Array): Uint8Array {
  return sha256(join([Uint8Array.of(0), entry]));
}

function nodeHash(left: Uint8Array, right: Uint8Array): Uint8Array {
  return sha256(join([Uint8Array.of(1), left, right]));
}

/** Returns the number of leaves on the left of a tree with 2 to 2³² leaves. */
export function leftSize(size: number): number {
  return 2 ** (31 - Math.clz32(size - 1));
}

export function treeRoot(leaves: readonly Uint8Array[]): Uint8Array {
  if (leaves.length < 2) return leaves[0] ?? sha256(new Uint8Array());
  const left = leftSize(leaves.length);
  return nodeHash(treeRoot(leaves.slice(0, left)), treeRoot(leaves.slice(left)));
}

/** Returns the hashes that prove the leaf at an index, from its sibling up. */
export function inclusionProof(leaves: readonly Uint8Array[], index: number): Uint8Array[] {
  if (leaves.length < 2) return [];
  const size = leftSize(leaves.length);
  const [left, right] = [leaves.slice(0, size), leaves.slice(size)];
  return index < size
    ? [...inclusionProof(left, index), treeRoot(right)]
    : [...inclusionProof(right, index - size), treeRoot(left)];
}

/** Returns the root to which an inclusion proof leads, or undefined if the proof has the wrong length. */
export function inclusionRoot(
  leaf: Uint8Array,
  index: number,
  size: number,
  proof: readonly Uint8Array[],
): Uint8Array | undefined {
  const sibling = proof.at(-1);
  if (size <= 1 || !sibling) return size === 1 && index === 0 && !sibling ? leaf : undefined;
  const [left, rest] = [leftSize(size), proof.slice(0, -1)];
  const onLeft = index < left;
  const side = onLeft ? inclusionRoot(leaf, index, left, rest) : inclusionRoot(leaf, index - left, size - left, rest);
  return side && (onLeft ? nodeHash(side, sibling) : nodeHash(sibling, side));
}

/** Tells whether a path, which is its hashes joined, proves a leaf at an index. */
export function isLeaf(root: Uint8Array, size: number, index: number, leaf: Uint8Array, path: Uint8Array): boolean {
  const found = inclusionRoot(leafHash(leaf), index, size, split(path, 32));
  return path.length % 32 === 0 && index < size && !!found && equalBytes(found, root);
}

export interface Tree {
  readonly size: number;
  readonly root: Uint8Array;
}

/** Tells whether a consistency proof shows that `short` is a prefix of `long`. */
export function isConsistent(short: Tree, long: Tree, proof: readonly Uint8Array[]): boolean {
  if (short.size === 0) return proof.length === 0 && equalBytes(short.root, treeRoot([]));
  const hashes = [...proof];

  /** Returns the roots of a subtree's first `prefix` leaves and of all its `size` leaves. */
  function roots(prefix: number, size: number, leftmost: boolean): [Uint8Array, Uint8Array] | undefined {
    if (prefix === size) {
      const root = leftmost ? short.root : hashes.pop();
      return root && [root, root];
    }
    const [left, sibling] = [leftSize(size), hashes.pop()];
    if (!sibling) return undefined;
    if (prefix <= left) {
      const side = roots(prefix, left, leftmost);
      return side && [side[0], nodeHash(side[1], sibling)];
    }
    const side = roots(prefix - left, size - left, false);
    return side && [nodeHash(sibling, side[0]), nodeHash(sibling, side[1])];
  }

  const found = short.size <= long.size && roots(short.size, long.size, true);
  return !!found && hashes.length === 0 && equalBytes(found[0], short.root) && equalBytes(found[1], long.root);
}
