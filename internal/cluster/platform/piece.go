package platform

import "io"

// ReadPiece returns up to limit bytes of a file from an offset, and the file's size. It verifies no checksum.
func ReadPiece(fsys FS, name string, offset, limit int64) (piece []byte, size int64, err error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	if size, err = f.Size(); err != nil {
		return nil, 0, err
	}
	piece = make([]byte, max(0, min(limit, size-offset)))
	_, err = io.ReadFull(io.NewSectionReader(f, offset, size), piece)
	return piece, size, err
}
