/** A line chart. Its labels are ordinary text around a picture that stretches, so they grow with the reader's text. */
import { generate } from "../protocol/lists.ts";
import { useText } from "../ui/text.tsx";

export interface Line {
  readonly name?: string;
  /** Each x runs from 0 to 1, and each y is a value. */
  readonly points: readonly (readonly [x: number, y: number])[];
  /** The line's classes in the style sheet. `area` also fills what is beneath it. */
  readonly style: string;
}

const GRID_STEPS = 4;

/** Returns the least round step of which GRID_STEPS reach a value. */
function roundStep(value: number): number {
  const least = Math.max(1, value / GRID_STEPS);
  const power = 10 ** Math.floor(Math.log10(least));
  return power * ([1, 2, 3, 4, 5, 6, 8].find((multiple) => power * multiple >= least) ?? 10);
}

interface ChartProps {
  lines: readonly Line[];
  /** Evenly spaced from the first x to the last. */
  labels: readonly string[];
  description: string;
}

export function Chart({ lines, labels, description }: ChartProps) {
  const { locale } = useText();
  const step = roundStep(lines.flatMap(({ points }) => points).reduce((most, [, y]) => Math.max(most, y), 0));
  const compact = new Intl.NumberFormat(locale, { notation: "compact", maximumFractionDigits: 1 });
  const path = ({ points }: Line) =>
    points.map(([x, y]) => `${100 * x},${100 - (100 * y) / (GRID_STEPS * step)}`).join(" ");
  return (
    <div class="chart" role="img" aria-label={description} dir="ltr">
      <div class="y">
        {generate(GRID_STEPS + 1, (i) => (
          <span key={i}>{compact.format(step * (GRID_STEPS - i))}</span>
        ))}
      </div>
      <svg viewBox="0 0 100 100" preserveAspectRatio="none">
        <path class="grid" d={generate(GRID_STEPS + 1, (i) => `M0 ${(100 * i) / GRID_STEPS}h100`).join("")} />
        {lines.map((line, i) => (
          <g key={i} class={line.style}>
            {line.name && <title>{line.name}</title>}
            {line.style === "area" && <polygon points={`0,100 ${path(line)} 100,100`} />}
            <polyline points={path(line)} />
          </g>
        ))}
      </svg>
      <div class="x">
        {labels.map((label, i) => (
          <bdi key={i}>{label}</bdi>
        ))}
      </div>
    </div>
  );
}
