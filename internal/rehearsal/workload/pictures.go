package workload

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math/rand/v2"

	"golang.org/x/image/draw"
)

// Photo returns a JPEG file like one that a candidate would send an officer: 900 by 1,200 pixels and about 250 KB.
// It has detail at every scale, as a photograph does, so that it is no easier to shrink. Each number gives another.
func (w *Workload) Photo(number int) ([]byte, error) {
	random := rand.New(rand.NewPCG(uint64(w.Seed), uint64(number)))
	photo := image.NewRGBA(image.Rect(0, 0, 1, 1))
	photo.Set(0, 0, color.RGBA{160, 130, 110, 255})
	strength := 90.0
	for _, width := range []int{3, 9, 27, 75, 225, 900} {
		finer := image.NewRGBA(image.Rect(0, 0, width, width*4/3))
		draw.ApproxBiLinear.Scale(finer, finer.Rect, photo, photo.Rect, draw.Src, nil)
		for i := 0; i < len(finer.Pix); i += 4 {
			light := strength * (2*random.Float64() - 1)
			for c := range 3 {
				finer.Pix[i+c] = uint8(min(max(float64(finer.Pix[i+c])+light+strength*(random.Float64()-0.5)/2, 0), 255))
			}
		}
		photo = finer
		strength = strength * 0.62
	}
	var file bytes.Buffer
	err := jpeg.Encode(&file, photo, &jpeg.Options{Quality: 85})
	return file.Bytes(), err
}

// Photos is the number of candidates who have a photograph.
func (w *Workload) Photos() (n int) {
	_, contests := w.Ballot()
	for _, c := range contests {
		if c.Photos {
			n += c.Candidates
		}
	}
	return n
}
