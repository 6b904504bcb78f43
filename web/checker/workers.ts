/** Shares the heavy arithmetic out among threads. A job's input and output are plain data, so that they can be sent. */
import { JOBS } from "./jobs.ts";

type Jobs = typeof JOBS;

export interface Job {
  readonly name: keyof Jobs;
  readonly input: unknown;
}

/** Another thread, which answers one job at a time with what `doJob` returns. */
export type Thread = (job: Job) => Promise<unknown>;

export function doJob({ name, input }: Job): unknown {
  return JOBS[name](input as never);
}

export class Workers {
  /** The number of jobs that can run at once. */
  readonly size: number;
  private readonly idle: Thread[];
  private readonly waiting: ((thread: Thread) => void)[] = [];

  /** Without threads, the jobs run on this one. */
  constructor(threads: readonly Thread[] = []) {
    this.idle = threads.length > 0 ? [...threads] : [(job) => Promise.resolve(job).then(doJob)];
    this.size = this.idle.length;
  }

  async run<N extends keyof Jobs>(name: N, input: Parameters<Jobs[N]>[0]): Promise<ReturnType<Jobs[N]>> {
    const thread = this.idle.pop() ?? (await new Promise<Thread>((resolve) => this.waiting.push(resolve)));
    try {
      return (await thread({ name, input })) as ReturnType<Jobs[N]>;
    } finally {
      const next = this.waiting.shift();
      if (next) next(thread);
      else this.idle.push(thread);
    }
  }

  /** Cuts `count` items into ranges of `least` to `most` items, one for each thread if they allow it. */
  ranges(count: number, least: number, most: number): [from: number, to: number][] {
    const size = Math.min(most, Math.max(least, Math.ceil(count / this.size)));
    return Array.from({ length: Math.ceil(count / size) }, (_, i) => [i * size, Math.min(count, (i + 1) * size)]);
  }
}
