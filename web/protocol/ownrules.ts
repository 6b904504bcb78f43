/** Checks how the fields of manifest.md, "A contest's own rules", fit together. */
import { demand } from "./failure.ts";
import { distinct } from "./lists.ts";
import { isShort, isStv, mostMarks, type Shape } from "./marks.ts";

/** Tells whether some names all stand in a list, each once and in its order. */
function follows(names: readonly string[], all: readonly string[]): boolean {
  return JSON.stringify(all.filter((name) => names.includes(name))) === JSON.stringify(names);
}

function checkLimits({ id, seats, limits = [], candidates = [], reopen, declare_ties }: Shape): void {
  const tags = limits.map(({ tag }) => tag);
  const fit = limits.every(
    ({ least, most }) => (least ?? most) && (least ?? 1) <= (most ?? seats) && (most ?? 1) <= seats,
  );
  demand(distinct(tags) && fit, "M1", `contest ${id} has a wrong or repeated limit`);
  const cases = limits.reduce((product, { least = 0, most = least }) => product * (most + 1), seats + 1);
  demand(
    limits.length === 0 || (!reopen && !declare_ties && cases <= 2 ** 20),
    "M21",
    `contest ${id} cannot have these limits`,
  );
  demand(
    candidates.every((candidate) => follows(candidate.tags ?? [], tags)),
    "M1",
    `a candidate's tags in ${id} are not those of its limits`,
  );
  const kinds = new Set(candidates.map((candidate) => JSON.stringify(candidate.tags ?? [])));
  demand(kinds.size <= 64, "M21", `the candidates in ${id} have too many sets of tags`);
}

function checkRecommended(shape: Shape): void {
  const { id, rule, options, recommended = [] } = shape;
  const marking = distinct(recommended) && recommended.every((option) => option <= options);
  const enough = recommended.length <= mostMarks(shape) && !isShort(shape, recommended, 0);
  const ordered = isStv(rule) || recommended.every((option, i) => option > (recommended[i - 1] ?? 0));
  demand(marking && enough && ordered, "M23", `what contest ${id} recommends is no valid marking`);
}

/** `linkable` gives the index of each earlier contest that always has winners to give. */
export function checkOwnRules(shape: Shape, linkable: ReadonlyMap<string, number>): void {
  const { id, question, reopen, least_marks, most_marks, declare_ties, limits, without_winners_of } = shape;
  const any = [question, reopen, least_marks, most_marks, declare_ties, limits, without_winners_of].some(Boolean);
  demand(shape.rule !== "motion" || !any, "M1", `the motion ${id} has a rule for candidates`);
  const most = mostMarks(shape);
  demand(most <= shape.options && (least_marks ?? 1) <= most, "M1", `no marking fits contest ${id}`);
  demand(!reopen || (shape.seats <= 100 && !question), "M20", `contest ${id} cannot re-open nominations`);
  checkLimits(shape);
  const links = (without_winners_of ?? []).map((each) => linkable.get(each) ?? -1);
  const rising = links.every((index, i) => index > (links[i - 1] ?? -1));
  demand(rising, "M22", `contest ${id} cannot leave out those winners`);
  checkRecommended(shape);
}
