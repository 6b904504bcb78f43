package picture

import (
	"bytes"
	"encoding/binary"
	"image"
)

// An orientation says how to set a picture upright: by mirroring it, and then swapping its axes.
type orientation struct{ mirrorX, mirrorY, transposed bool }

// orientations gives the meaning of each value of Exif's tag. A phone stores a portrait on its side, with 6 or 8.
var orientations = map[uint16]orientation{
	2: {true, false, false}, 3: {true, true, false}, 4: {false, true, false},
	5: {false, false, true}, 6: {false, true, true}, 7: {true, true, true}, 8: {true, false, true},
}

func (o orientation) upright(stored *image.RGBA) image.Image {
	size := stored.Rect.Max
	swap := func(p image.Point) image.Point {
		if o.transposed {
			return image.Pt(p.Y, p.X)
		}
		return p
	}
	shown := image.NewRGBA(image.Rectangle{Max: swap(size)})
	for i := range size.X * size.Y {
		from := image.Pt(i%size.X, i/size.X)
		to := swap(from)
		if o.mirrorX {
			from.X = size.X - 1 - from.X
		}
		if o.mirrorY {
			from.Y = size.Y - 1 - from.Y
		}
		shown.SetRGBA(to.X, to.Y, stored.RGBAAt(from.X, from.Y))
	}
	return shown
}

// orientationOf reads a JPEG file's orientation. Like a browser, it takes a file without a readable one to be upright.
func orientationOf(file []byte) orientation {
	const app1, startOfScan = 0xe1, 0xda
	rest, isJPEG := bytes.CutPrefix(file, []byte{0xff, 0xd8})
	for isJPEG && len(rest) >= 4 && rest[0] == 0xff && rest[1] != startOfScan {
		end := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		if end < 4 || end > len(rest) {
			break
		}
		if tiff, isExif := bytes.CutPrefix(rest[4:end], []byte("Exif\x00\x00")); isExif && rest[1] == app1 {
			return orientations[orientationTag(tiff)]
		}
		rest = rest[end:]
	}
	return orientation{}
}

// orientationTag returns the value of that tag in the first directory of a TIFF structure, or 0.
func orientationTag(tiff []byte) uint16 {
	const headerSize, entrySize, tag = 8, 12, 0x112
	if len(tiff) < headerSize {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	start := int64(order.Uint32(tiff[4:]))
	if start+2 > int64(len(tiff)) {
		return 0
	}
	entries := tiff[start+2:]
	for i := range min(int(order.Uint16(tiff[start:])), len(entries)/entrySize) {
		if entry := entries[i*entrySize:]; order.Uint16(entry) == tag {
			return order.Uint16(entry[8:])
		}
	}
	return 0
}
