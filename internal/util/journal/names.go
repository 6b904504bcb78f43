package journal

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A generation is one stay of a journal in one place, so that it can move back to a place that holds its tombstone. A journal that has
// moved once has these objects in its old place and its new one:
//
//	begun-0, ended-0
//	begun-1, 1-intact, 1-segment-000000000000, 1-segment-000000000001, 1-bulk-ID-0
const (
	begunWord, endedWord  = "begun-", "ended-"
	segmentWord, bulkWord = "segment-", "bulk-"
)

func (j *Journal) begunName() string  { return fmt.Sprint(begunWord, j.locator.generation) }
func (j *Journal) endedName() string  { return fmt.Sprint(endedWord, j.locator.generation) }
func (j *Journal) intactName() string { return j.prefix() + "intact" }
func (j *Journal) prefix() string     { return fmt.Sprint(j.locator.generation, "-") }

func (j *Journal) segmentName(number uint64) string {
	return fmt.Sprintf("%s%s%012d", j.prefix(), segmentWord, number)
}

func (j *Journal) partName(b Bulk, part uint32) string {
	return fmt.Sprintf("%s%s%x-%d", j.prefix(), bulkWord, b.id, part)
}

// numbers returns, in order, the numbers that follow prefix in the store's names. Other names are not the journal's.
func (j *Journal) numbers(ctx context.Context, prefix string) ([]uint64, error) {
	names, err := j.store.List(ctx, prefix)
	var numbers []uint64
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 63); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// generationOf returns the generation that a name belongs to, or 0.
func generationOf(name string) uint64 {
	number, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(name, begunWord), endedWord), "-")
	if generation, err := strconv.ParseUint(number, 10, 63); err == nil {
		return generation
	}
	return 0
}
