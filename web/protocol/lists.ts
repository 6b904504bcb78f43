/** Returns an item that the caller knows to be there. A miss is a bug, not bad input. */
export function at<T>(list: ArrayLike<T>, index: number): T {
  const item = list[index];
  if (item === undefined) throw new RangeError(`no item ${index} in a list of ${list.length}`);
  return item;
}

/** Returns make(0) … make(count − 1). */
export function generate<T>(count: number, make: (index: number) => T): T[] {
  return Array.from({ length: count }, (_, index) => make(index));
}

export function majority(count: number): number {
  return Math.floor(count / 2) + 1;
}

export function distinct(values: readonly unknown[]): boolean {
  return new Set(values).size === values.length;
}

export function sum(values: readonly number[]): number {
  return values.reduce((total, value) => total + value, 0);
}

/** Sorts some options, and cuts them into groups that the order does not tell apart. */
export function levels(options: Iterable<number>, order: (a: number, b: number) => number): number[][] {
  const groups: number[][] = [];
  for (const option of [...options].sort(order)) {
    const last = groups.at(-1);
    if (last?.[0] && order(last[0], option) === 0) last.push(option);
    else groups.push([option]);
  }
  return groups;
}
